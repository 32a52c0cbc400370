# Evidence against honest parties

## Problem

A home's signing log is lost with a restore. If an upload had failed and the restored home submitted another adapter, the storage
nodes committed both statements as evidence. `test_second_update_from_a_restored_home_is_refused_without_evidence` printed
`DID NOT RAISE RefusedError`.

## Options

| Option | Result |
| --- | --- |
| Only certification requests are evidence | Necessary, not sufficient: the first request may be pending when the second is signed |
| Ask validators for a pending request before signing | Rejected: a faulty validator can withhold the first request until the second exists, and two concurrent copies both see none |
| Reserve the round at a quorum after the upload | Rejected: a round trip more to `saved` |
| Reserve the round at a quorum during the upload | Chosen |

The reservation costs one small request to each validator per update; I did not measure it. A restored home loses the round unless it
has the first adapter, as the original home would. If two copies each reserve a part of the validators, both lose it. Reservations are
not durable, because that would put a sync per update on every validator.

## Other accusations

Each of these records was valid before the change (`test_signed_fields.py`):

- A thief's statement under a replaced submit key, paired with the owner's genuine one. Likewise an attestation under a replaced
  aggregator key. Only current keys count now. The price is that a liar who replaces its key in time escapes the evidence. The ledger
  cannot tell it from a victim, and its second signature is void either way.
- An attestation of model 0 from before the upgrade. Round 0 continues under a new `models` key, so the certified manifest differs.
- A manifest padded with unknown members. It may now name each update of its round once, so it is about as large as a real one.
