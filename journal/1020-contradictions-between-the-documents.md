# 1020. 28 contradictions between the documents

A model that read only the documents of release 0.2 listed 28 places where they disagree with each other or with the project's goals. I compared each with the present source.
I ran nothing for this entry.

| Subject | The product | Change |
| --- | --- | --- |
| "Never lost" | A saved update survives 4 lost holders, as the goal says. Erasure is off by default. `validator recover` is a known issue | None |
| "Only fingerprints" on the ledger | It also has the configuration, wrapped keys, metrics and free text, which governance and audits need | The promises list what every party sees, and say that those texts cannot be erased |
| Evidence of a conflict | It needs a correct validator that sees both requests, which nothing can avoid. A replaced key no longer escapes it | None |
| "Anyone" recomputes a model | Anyone who has a bundle. Its inputs are plaintext, so only a reader exports one | None |
| A later auditor and finished tasks | It reads them, unless a proposal withholds one | The table of readers says so |
| An annulled revocation | One before the close cannot be annulled (`is_revocation_final`) | The command's page names the annulment after the close |
| No bad update, without a condition | A stolen key or 3 lying aggregators exceed every design with 5 of them | None |
| The aggregator as a bottleneck | Its link bounds a burst; its checks do not | None |
| When rounds resume | They also need `min_weight_share` and a task that is not paused. Rounds that wait without end are known issues | Promise 5 names both |
| One member and a correct node's loss | The sentence that denied it is gone, and the bug has its own entries | None |
| A scrub after failed probes | `answer_challenge` queues a damaged shard for repair, so no operator is needed | The runbook's scrub is optional |
| Stale refusals of a new key | Fixed earlier | None |
| "Every result is verified" | A deadline is a median of claims, and a server's state is its own claim | Both sentences name the exception |
| 3/5 of every update | An aggregator needs 3/5, and reads the rest as a standby | The README says so |
| "Only 2 that lie" | That holds for `aggregators = "members"`. Named ones have a majority threshold | The promises give both |
| A read without a log line | Fixed earlier for readers; repairs have their own entry | None |
| Storage nodes see nothing | True of their own keys. Their member may be, or have been, a reader (promise 8) | The table says so |
| An input is "never certified again" | Fixed earlier for correct clients; `skip_checks` has its own entries | None |
| The meaning of `conflict` | A reservation causes it too | The table of errors |
| Codes for a budget and a protocol version | `unauthorized` and `invalid_input` | The table of errors |
| The version of exports | The container has version 1, and its contents the ledger's | The table of versions |
| Who shares earlier key generations | Any auditor or aggregator, for those that it has | Both sentences |
| Backups of data directories | None is needed within the tolerances; beyond them any copy of a disk helps | Both sentences |
| A validator with an empty disk | It needs a quorum with vote logs | The founding page links to the runbook |
| Three pages "are enough" | Not to execute governance records | The page's opening |
| The checker "tests all nine" | It now fills disks, but times no round | The sentence |
| A round below `min_updates` | It stays open. One that closes with too few usable updates has no model | The training page |
| 8.8 or 9.0 TB on 8 nodes | 8.8 TB of updates; the models add 1/40 | The performance page |
