# 421. One job per file, and each rule written once

[405](405-seventh-pass-with-lying-members.md) left four findings about structure. The repair queue has had several starvation faults, so its methods moved without a change
to their logic or their `await` points. Tests changed only in imports and construction.

## Changed

| Finding | Change |
| --- | --- |
| `repairer.py` had three jobs in 365 lines | `node_states.py` tracks declarations, `repair_jobs.py` runs an attempt and records its outcome, and `repairer.py` orders the queue |
| The ledger, `Keyring` and `KeySharer` each combined two lists of recipients | `list_recipients_by_round` returns the ledger's table. `KeySharer` reads one entry, and `Keyring` the union of two |
| `Upload` and `Relocator` each sorted nodes by their owner's failures | `placement.sort_by_owner_failures` |
| Three modules counted nodes by owner | `placement.count_by_owner` |
| `TurnQueue`'s ranks, and `ask_peers` | Decay times, and `download_from_peers` |

One effect is visible: the two log messages about a failed repair now have the logger `fedvault.services.storage.repair_jobs`.

## Left

`Relocator`'s records of failures differ in key and lifetime, so merging any two would change which node gets a shard.

| Record, strongest first | Key | Lifetime | Purpose |
| --- | --- | --- | --- |
| `_failing_members` | Member | 8 times the wasted time | Excludes a member that left a shard unplaced, and defers the blobs that need it |
| `failed_nodes` | Member | One attempt | One member's nodes cannot use up the attempt |
| `_failure_counts` | Blob and node | Until the blob's shards are placed | Attempts use different nodes after the penalties have expired |
| `Transfers.is_suspect` | Node | A timeout | Includes failed downloads. `Upload` already calls the same method |
| `_slow_members` | Member | 8 times the wasted time | Includes uploads that succeed slowly |

Each caller of `list_recipients_by_round` still computes `is_parent_key`, from a different source: the ledger's tables, a fetched record, or the round
that is being read. `update_queue` stays with the passes, because it computes their order and ends an outdated one.

## Searches over `src/`

- **Repeated runs of six lines.** The matches that I opened are signatures of overloads and protocols, and declarations of commands. `ShardKey` repeats two one-line
  properties of `RoundScoped`, because a named tuple cannot inherit them. The search missed every repetition in the first table, since each is shorter.
- **Equal function bodies** of over 55 characters: none.
- **Unused names**, by `vulture` and by a search of each module's syntax tree: one re-export in `network/pool.py`, now removed. The other reports are commands,
  entry points, callbacks of libraries, the public API, fields read by pattern matching, and methods that `benchmarks/` uses. `Server.connection_count` has only
  tests as callers, and stays because they may not read private names.
