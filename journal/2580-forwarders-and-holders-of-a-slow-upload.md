# 2580. The forwarders and holders of a slow upload

Revises [2342](2342-nodes-add-the-parity.md). A trainer of the large consortium needs 54 s of its link, and took 63 s
([2221](2221-masked-rounds-on-separate-machines.md)). These faults were found by reading the code, and none was timed on separate machines.

| Fault | Cost for 672 MB on 100 Mbit/s | Now |
| --- | --- | --- |
| The forwarders were the four nodes of whichever gateway's member came first in the config, but every session used the first gateway | For about half of the trainers, 672 MB more on two servers' links | Two nodes of each gateway, each reached through its own port |
| A reset moved every session to the other gateway | The same, half of the time | The end of a session with the gateway's own port does not count. Its member could end that session anyway. |
| A holder that was down, or 1 s late at the start, got its shard directly at the end | 5.4 s for each | It is replaced beside the first windows |
| A holder died or restarted during the upload | 5.4 s | The forwarder names it, and the trainer asks it. The replacement lacks only the earlier stripes. |
| One hedge made a forwarder the last choice for good | The holders then forwarded, with one more crossing | 5 s, doubled each time |
| Six windows of 2 MB waited for the holders' replies | The link idled if those took over 0.8 s | Twelve windows, and [later](2583-a-large-upload-on-a-busy-host.md) 24 |

A forwarder can name a correct holder, so that only makes the trainer send the table again, at most four times for a shard.

**Not built:** rebuilding a replacement's earlier stripes on a server. It would read ten times their bytes over the servers' links, which are the
round's limit, to save the trainer 2.7 s on average.

## Before the first byte

Seconds for half of that update, on 3 cores with prepared pair masks. The last two pairs of steps run side by side.

| | Before | Now |
| --- | --- | --- |
| Hashing the parent, and copying the update | 0.27 | 0.16 |
| The check for an untrained update; the sketch | 0.37; 0.57 | 0.01; 0.74 |
| The norm; masking and coding | 0.17; 0.69 | 0.13; 0.69 |
| **First byte** | **1.24, 1.31** | **0.99** |

The check converted a 16-bit update to float32 and hashed it. It now stops at the first block that differs from the parent.

**Bytes before the hash table** would hide the last 0.7 s of these, or about 3 s on a trainer's two slower cores. Holders would have to keep
chunks that they cannot verify, under a quota of their own. That was not built.
