# Dates and history

An auditor could not ask which model was in force on a day. The log showed a key rotation only as `edit`, and no reason.

## Dates

A bisection over the [rounds' times](252-round-times.md) needs no index, and proves each close that it reads. A round that a proposal ended has no
close, so a probe moves on to the next one. A close of version 1 has no time, and precedes all that do.

A rollback has no time either. Between its two enclosing closes, either of two models was in force, and a guess could name a poisoned model as
clean. So `--at` names both and refuses, and a period includes whatever may lie in it.

| Date without a zone | Result |
| --- | --- |
| The host's zone | Two auditors get different rounds from one command. |
| Refused | `--at "3 March"` is the question that people ask. |
| **UTC, printed to standard error** | One meaning, and a wrong assumption shows. |

Forms with two readings are refused: `03/04/2027`, zone abbreviations, and a local time that a clock change repeats or skips.

## Provenance and stolen keys

- **A reference** is part of the certification request, so it commits with the update or not at all. A second record could arrive after the
  close, or never. The statement could not take a field, because version 1 shares it.
- **An annulment** is a proposal, and an entry in the chain of revocations. Limiting a submit key to recent rounds was the alternative, but it breaks
  `revoke` from a trainer's home, and still cannot undo the rest. A revocation before the close stays, because a certified input set follows from it.
- **A suspended or removed member** still cannot connect. Suspension is the response to stolen keys, so those keys must get nothing. Any other
  organization can export the member's certificates, which verify against the genesis alone.
- **Exports stay unpaged.** Blocks are fetched and verified in batches, and an offline proof needs every epoch ([145](145-epoch-pages.md)).

A record does not show whether it executed its proposal. The log asks the validators once for each proposal, and an offline report takes it from its own replay.
Signers' text is printed as a JSON string, so a reason cannot imitate another detail.
