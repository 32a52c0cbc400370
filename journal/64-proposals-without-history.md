# Proposals that replay without history

## Problem

Validators have the history tables. An audit bundle and a storage node apply the same rules from a `State` and its configs
alone. The approval that executes a proposal may come many rounds after the proposal, so something must carry its content.

## Options

These were compared by size estimates; only the chosen one was built.

| Where the content lives | Consequence |
| --- | --- |
| A history table | A bundle that starts after the proposal cannot execute the approval. Rejected. |
| `State` | `State` is hashed for every block and sent with every head. An added member is about 0.7 kB, and 40 members may have 4 open proposals each, of up to 128 changes. Rejected. |
| Each approval repeats it | `State` keeps a digest and the approvers' names. The ledger stores the proposal once per approval. Chosen. |

The approver also signs the content itself rather than a number. Pending group keys work the same way. The unit tests apply
each governance block twice, with and without history, and compare the states.

## Replay and retries

- A proposal has a nonce and a row in the uniqueness table. Using the member's `sequence` would have stored a whole new config
  for each proposal.
- Expiry counts rounds, because no clock enters the rules. With `close_early`, 14 days' worth of deadlines can pass sooner.
- A duplicate approval is answered with the proof of another record, which a lying validator could also send without
  recording the approval. The client therefore reads the state after a barrier, and asks f + 1 validators whether a closed
  proposal was executed.
- A proposal is run once on a discarded copy when it is made, so nobody collects 27 approvals for one that cannot apply.

## Bounds

Each own change stores a config, and each validator key starts an epoch that every new client verifies. One member is limited
to 32 changes and one validator key a round. This bounds the damage until a suspension; it does not make it small.
