# 2583. A large upload on a busy host

The large consortium's warm burst at 9c787715 took 149 s. Its submissions had these stages:

| Seconds: first, median, 90%, last | Before the first byte | Sending | From there to saved |
| --- | --- | --- | --- |
| 40 members with servers; 941 MB need 7.5 s | 3.7, 7.0, 14.6, 30 | 13, 22, 62, **84** | 0.6, 6, 24, 29 |
| 60 trainers on 100 Mbit/s; 672 MB need 54 s | 5.0, 7.9, 12.2, 21 | 59, **65**, 73, 88 | 1.1, 2.6, 3.6, 4.1 |

The first column adds the quantiles of two stages. A slow trainer sent a median of 683 MB, so its link was idle, and few bytes were repeated.

| Cause, from the code | Change | Measured |
| --- | --- | --- |
| One shard of 67 MB exceeds a busy link's limit of 8 MB. So the upload had about one connection, beside all those on which the member's nodes serve reads. | All shards of a large masked update start at once, unless a proxy or a gateway is used. That takes up to 224 MB of memory. | Not locally |
| A forwarder replies after ten holders, and 12 windows are only 2 s of the link | 24 windows | Not locally |
| Two sketches and the check of the concentration preceded the first byte, with 30% of the CPU time there | For large shards, they run during the upload | With half of that update on 3 cores, the first byte left after 1.17 and 1.30 s, instead of 1.84 and 1.88 |

[2320](2320-the-upload-starts-first.md) had rejected the third change, because each refused update would take one of a node's four uncertified shards. But a node drops an incomplete shard when
its sender needs the room. So every shard's last stripe, the inspectors and the reservation wait for the checks. A small shard is one request, and still follows them.

**What remains before the first byte** is CPU time: 0.16 s for the copy, 0.48 for the norm and 0.65 for masking and coding, at that size. The dither of a 16-bit update adds 2 ns a value to each
of the last two. Computing it in blocks that fit the cache gained nothing, and neither did building a sketch's signs as integers.

**Not changed:** a submission asks every node for a later epoch, which is 200 calls of about 0.3 ms. Any one node may be the only one that knows it, so asking fewer would weaken that check.
