# The compatibility fixture

Later releases must open what this one writes. Known-answer tests pin single encodings, but not the SQLite schemas, the
file names, the tables' keys or the layout of a home.

| Option | Why not |
| --- | --- |
| Open each store directly | It tests the stores' classes, and not what a server does at its start |
| Start on free ports | The genesis signs the addresses. Changing them needs a running quorum. |
| A private network namespace | The test would be skipped wherever user namespaces are off |
| **Fixed ports on `127.86.0.1`** | Chosen. No other test uses that address, and an abstract socket serializes those that do. |

The archive is xz-compressed, because the preallocated vote logs are mostly zeros. Its keys belong to this test alone.

Right answers do not prove compatibility here. A server discards a database that it cannot read and rebuilds a shard, so a
release that broke one format could still pass. The test therefore scrubs every node, and requires that no log reports a
discarded or damaged file. `test_unreadable_files_are_noticed` shows that this check can fail.
