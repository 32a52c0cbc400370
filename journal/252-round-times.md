# Round times

The ledger had no time, so an auditor could not ask for the model of a date.

| Option | Result |
| --- | --- |
| The leader's time in each header | One liar chooses it, or validators refuse blocks by their own clocks, and a wrong clock costs liveness. |
| The aggregators' time in the manifest | They must sign equal bytes, which needs another exchange on the critical path. |
| **Each close vote has its signer's time** | No further message. At 40 validators the record grows from 1,826 to 2,078 bytes. |

The round's time is the lower median. A record has at least 2f + 1 votes, so it lies between two correct clocks, whichever votes the leader
selects. No rule reads it.

It is not clamped to the previous round's time. With a clamp, f liars and one correct validator whose clock is years ahead would freeze all
later times. Without, a time can step back by the skew of the clocks.

The first attempt kept one close record with a union of two vote types. msgspec decodes a union of structs only if all are tagged, and version 1
votes are not. So version 2 has a subclass with another tag, and the log still shows the kind `close`.
