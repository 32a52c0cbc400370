# A second reading of the group keys and the upgrade

A model that wrote neither read [100](100-verifiable-group-keys.md), [101](101-ledger-version-2.md) and their code, and tried to break them.

## Three faults

**A replaced aggregator key kept its secrets.** A proposer chooses a generation's secret, and needs only an aggregator's signing key
for that. Only a change of decryption keys requested a rotation. So a thief of the signing key kept the secret for up to 144 rounds
after `keys rotate aggregator`, and could still submit a generation that it had withheld. The test printed
`['models'] == ['updates', 'models']`. Both groups now rotate when such a key leaves, and a confirmation covers the aggregators'
signing keys. That lets a member force rotations, so this key joined the budget of 16. The other option was a secret to which every
confirmer contributes, encrypted to the proposer's decryption key. It needs a second exchange, for the same result.

**A rollback could halt the rounds.** Only aggregators shared keys by themselves, and an aggregator has no generation from before its
appointment. After a rollback to an older model, members submitted and the round closed; the test then printed
`timeout after 180 s while waiting for round 7 to end`.

| Option | Result |
| --- | --- |
| `doctor` asks for `keys sync` | The round still waits for an operator |
| The last approver shares | It may lie, or keep its admin key on another machine |
| Give every aggregator all `models` generations | Spends the share budget that stalled rounds need |
| A member shares before it submits on a restored model | Chosen: no round closes without senders, and each has read the parent. Other rounds pay nothing. |

**One lying aggregator slowed every round.** A confirmation request names a height, and the receiver polled the validators for it.
With 2,048 such requests pending at each honest aggregator, five rounds of 4 members took 7.2, 4.2, 0.8, 3.2 and 8.8 s. The receiver now
waits for the head that it follows anyway: 0.3 s, then 0.2 s four times (one run each, on a shared machine). I had guessed that the
rounds would halt. They did not, so the test counts calls to validators instead: 4 before, 0 now.

## Suspicions that did not hold

| Suspicion | Why not |
| --- | --- |
| A new aggregator without the round's key signs `unreadable` with two lying ones | Its probe waits for the key, and a refusal counts as readable (by reading) |
| A small-order decryption key crashes every proposer | The ledger refuses it; now tested |
| Rotating or copying keys blocks a rotation | Each attempt spends the budget of 16 (history runs) |
| A withheld generation commits after its proposer's removal | The confirmation names the readers (history runs) |
| An honest aggregator attests two outcomes after a restart, rollback or reappointment | No evidence against one in any history run |
| A round that awaits keys does not verify offline | Each run verifies such rounds' bundles |

I found nothing in the upgrade, by reading only.

## Left as it is

- If all honest aggregators are replaced at once, the current round still needs an auditor's `keys sync`.
- A generation's table row grows with every signer's share for every reader key. By my estimate, 13 lying members of 40 can make it
  0.5 MB, and 99 of 300 more than the 16 MiB of a message, which would lock later readers out of that generation. I did not test it.
  One row for each reader key would bound it.
