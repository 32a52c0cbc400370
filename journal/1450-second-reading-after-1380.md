# 1450. A second reading of the tests after 1380

Revises [1380](1380-second-reading-after-1070.md).

A model that wrote none of the changes read the repairs of 1380, [1381](1381-request-counts-that-followed-time.md), and every hunk of `tests/`, `docs/limits.md` and
`docs/promises.md` from e34c3d8 to cc2a986. Its own changes, in the first table, have had no second reader.

## Changed

| Test | Was | Now |
| --- | --- | --- |
| An erasure of an upload in the open round | It required that no node has a file with an erased file's name. A late hedged upload on another node has that name until its own deletion. Found by reading | No such file is in a trash. The wait for all copies follows as before |
| An earlier update that is lost for good | [1425](1425-a-test-that-also-lost-the-parent.md) required exactly 5 files on 5 holders, which hedges need not leave. Found by reading | Each holder has a file, and all are deleted |
| Validators that add a reader | The expected failure had only the removal of trainers | It also has the suspension, role and key of a participant that is a validator, and a key of a finished task's participant. Each shows the symptom, after a control without that step |
| The approvals of [1222](1222-trainers-approve-their-own-composition.md) and [1410](1410-validators-replaced-a-trainers-keys.md) | No case in the simulator | `test_ledger_limits.py` has a new participant, a trainer's key and a private task's key, with 6 seeds each. Each fails if the validators' tally alone executes a proposal |

The rule of [1411](1411-new-voters-ended-an-auditors-approval.md) has only its unit test. It needs a task that finished under version 2, and the simulator creates tasks only under version 3.

## Looser for a reason

| Test | Change | Verdict |
| --- | --- | --- |
| A round's validator requests | Timers are disabled | The margins fell from 40 and 86 requests to 36 and 82. The unit tests bound the default hedge, the lag check and the renewal, but not a shorter hedge that one caller passes. [1501](1501-hedge-intervals-of-each-caller.md) adds that check |
| Near copies from two copies of a home | The copy has `skip_checks` | It is now refused earlier without that option, which a new test shows. With it, the test still reaches the ledger's rule |
| Two colluding aggregators | The liar that omits an input certifies nothing | It could certify only the right model ([1441](1441-a-liar-certified-the-right-model.md)). All four liars pass with a pause of 8 s before the assertion |
| Early reinstatement beside a full node | The test waited for it before the round | It no longer showed that a submission outlasts the reinstatement. Accepting that was wrong: [1500](1500-no-capacity-before-a-reinstatement.md) restores the test, and fixes the client |
| The delays in `docs/limits.md` | A slow holder of a model is replaced later on declared slow links | It is the cost of a fix. A new test shows that 2 of 5 aggregators cannot cause it |

## As strict

- The other four repairs of 1380 are stricter, or select the same file more exactly.
- The expected failure of an erased upload of version 2 is a normal test with the same steps.
- The lost earlier update still lacks 5 shards, with one holder declared lost. The other four now keep their databases.
- `WrapperClient`, `Publication` and the builder of updates with momentum only moved.
- The recovery's test also runs `doctor --acknowledge`. It accepts an unknown result, which load can cause; the test of [1363](1363-lost-acknowledged-config.md) requires the acknowledgement.
- The count of heap searches is global, but the peers' thread submits only after the counted call.
- A simultaneous upload that cannot be read is skipped, so `test_simultaneous_uploads.py` needs one read to finish within the product's timeout.
