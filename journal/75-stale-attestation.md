# A revocation at the close made false evidence, and stopped the round

An aggregator computes a complete round's model before the close commits, and that task then waits for the close. A new
head with other inputs starts a replacement task, whose first step cancels the old one.

Reading the order of the callbacks suggested a race. If one head has both a revocation and the close, the close wakes the
old task before the replacement has started. The old task then schedules its attestation, which is signed and sent
before the cancellation arrives. It includes the revoked update, so it contradicts the certified manifest: that is evidence
against a correct aggregator, on the ledger for good.

The test pauses the aggregators after they have encoded the model, and commits an unrelated record to answer their pending
requests. It then commits the revocation and the close, and resumes them. In production, a lagging aggregator or both
records in one block give the same head.

The guess was a failed assertion on the evidence. Instead the round never ended (the test gave up after 100 s). The stale
attestation set the event that the old task was waiting on through `asyncio.wait_for`. In Python 3.11 that function returns
normally if its result and a cancellation arrive together. So the old task waited for ever for attestations of the
outdated manifest, and its replacement waited for it. Any attestation that arrives with the end of a round could do the same.

| Change | Result |
| --- | --- |
| None | No model after 100 s |
| `asyncio.timeout` for `wait_for`, its only use in the source | The right model, and evidence against all 3 correct aggregators |
| Also cancel the old task in the step that handles the head | The right model, no evidence |

The ledger would have refused the stale manifest, so no wrong model could be certified. The history checker had not hit
the window.
