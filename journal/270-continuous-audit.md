# Continuous audit

Three colluding aggregators can certify any model. A replay found that, but only if somebody ran it, and only that auditor learned of it.

## Where a mismatch lives

| Option | Result |
| --- | --- |
| An evidence record | Evidence proves itself. A mismatch cannot: the proof is the updates in plaintext. |
| A table, and a query | Each read of a model would need f + 1 more answers, on the critical path. |
| Every disputed round in the state | A lying auditor could add a year of rounds to every head. |
| **One range for each auditor and task in the state, and the results in a table** | Clients and monitors already have the head. The state has a bound. |

The range also says what matters: every later model descends from the first wrong one, although it follows from its own parent and is confirmed.

Only auditors sign. With `update_readers = "members"`, a colluding aggregator could otherwise confirm its own model.

A dispute refuses no read and stops no round. Otherwise one auditor, or its stolen client key, halts every trainer until a vote ends. Reads are
marked and log a warning, and the tag is where a consortium makes the confirmation binding. An auditor can only move its result from `incomplete`
to `confirmed` to `disputed`: that bounds its records, makes a replayed one a duplicate, and lets it correct a thief's confirmation.

The first design closed a dispute when its auditor was suspended. A suspension for another cause would then hide a true dispute, so only a rollback
or a dismissal closes it. A dismissal names the range that the approvers saw, and has no effect if the range has grown. A liar could use that to
outlast every vote, so the exception is an auditor that is no longer active.

## Exclusions

A replay took `corrupt_payload` and `unreadable` on the aggregators' word, so three of them could censor any member unnoticed. It now reads those
updates. Every reader gets the same verdict on corruption, so a false one is a failed check. An update that is readable now may have been
unreadable in its round, and nothing proves either.

| Option for a readable "unreadable" update | Result |
| --- | --- |
| Never dispute | Censorship stays free. |
| Always dispute | The first replay of history disputes each past outage, and each needs a vote. |
| Dispute within a fixed time | It depends on a clock, and on the round's length. |
| **Dispute while no later round has ended** | A running watch catches it. Holders that return in those seconds cause a false dispute; a watch that lags only remarks on it. |

## Order

The watch has no file: its results on the ledger are its position. Oldest first would keep a new auditor away from new rounds for its whole
history. Newest first could confirm model 6, and let a tag pass, while a wrong model 5 is unchecked. So it goes forward from its earliest
result, and backward while idle. Before that backward pass ends, a confirmation says nothing about the rounds before the auditor's first.

A client retries a read until its timeout, 300 s in an audit, so one lost input would delay every later round at each attempt. The watch's reads fail once the
current holders have, and it signs `incomplete` and retries with a backoff. Each replay has its own client and workers, because a failed read leaves
the workers unusable. With 35 MB updates of 4 members, the waiting process had 66 MB after 3 rounds and 67 MB after 6, and 15 descriptors both times.

## What testing found

- Colluders also commit `partition_evidence` against the correct aggregators, because the threshold defines the truth. Correct ones also attest the
  wrong manifest once three claims match: I listed the attesters in the log to identify the liars, and a run named two correct ones. The list is gone.
- The audit and erasure tables first had the prefixes of the tags and evaluations. An `Enum` makes equal values aliases, and listing the models
  failed as soon as a result existed. The enum is now `@unique`.

`tests/cluster/test_audit_watch.py` has three of five aggregators certify a wrong model, and exclude a valid update for each of three reasons.
