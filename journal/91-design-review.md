# Review of the design as a whole

The client, the services, the transport, the disk layer, the ledger, the formats, the commands and governance were read.
`consensus/`, `aggregation/`, `audit/` and the page rendering were only searched for clones and unused names. A clone detector reported
46 pairs, nearly all of them runs of struct fields or imports. The real twins had different text, and were found by reading.

| Finding | Change |
| --- | --- |
| Every service imported the task functions from `client/`, and the buffer pool from `disk/` | `tasks.py` and `buffers.py` at the top level |
| `bench` imported the reference model and the resource check from `demo` | Both are in `cli/` |
| Four spellings of rounding up | `formats/sizes.py` |
| The validator and the storage node each had a table of waiting predicates | `tasks.ConditionWaiters` |
| Waits with a timeout, each written out | `tasks.wait_at_most` |
| Founding and governance each computed the default thresholds. Governance recognizes a default by its value, so a difference would have frozen them. | One function each in `formats/config.py` |
| Second copies of the wait for a height, the address parser, key loading and the test for an explicit `--timeout` | Removed |
| `Progress`, `get_received_bytes` and `subtract_update` had only tests as users | Removed. Those tests read the same offsets from the connection. |

## Second reading

Every change after 177ad21 was read ([19](19-review-of-the-speed-and-repair-changes.md)), and so were `aggregation/`, the
verification in `audit/`, and the state machine in `consensus/`. The clone detector again reported 46 pairs, none of them new in
the source; the 25 largest are declarations, constants and repeated signatures. `vulture` reported 34 names. All but two are
callbacks, entry points, or fields that are serialized or matched by position.

| Finding | Change |
| --- | --- |
| `MemoryStore` had only tests and a benchmark as users | It is in `tests/support/` |
| `network/pool.py` had both the pool and one connection's calls, in 410 lines | `network/client_connection.py` |
| Another copy of the address parser, in `cluster/membership.py` | Removed |

## Left as they are

- **`Server.connection_count`**, which only tests read. They would otherwise read the server's private sets.
- **`rank_upload_nodes`** is in `client/`, apart from `ledger/placement.py`: it depends on host names, and no rule checks it.
- **One-word method names** such as `close`, `run` and `admit`, where the class is the noun.
- **Retry loops.** Each has its own errors, delay and action between attempts. A common function would take as many
  parameters as the loops have lines.
- **Hedging in the shard reader and writer.** They share `HedgeTimer`. A read needs any k of n; a write needs all n within the caps.
- **`adapters.allocate_buffer` and `BufferPool`.** The first is one aligned numpy allocation, for callers without a pool.
- **The safetensors header parser, the TLS session and GF(256) inversion.** The libraries cannot work in a given buffer
  (journal/20, 41). The inversion has to run without ISA-L and numpy.

## A race in a test

Under load, `test_rule_matches_its_definition` failed once with "round 2 is closed". The test submits the close record through
a client, which hedges after 0.75 s, and a validator refuses a close that has already committed. Submitting it twice gives the
same error. No client of the product sends a close, so the test now accepts a refusal if the committed close is its own record.
