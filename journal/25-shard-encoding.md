# Shard encoding: one seal for each chunk, and a flat hash table

## Problem

The design sealed a whole stripe with AES-GCM and then cut it into 10 chunks. Shards travel and rest shard-major (chunk i of
every stripe), so a writer would scatter each sealed stripe and a reader gather it again: one more pass over 60 MB on each side,
against 5 ms for the decryption itself.

## Options

| Question | Chosen | Rejected, by reasoning and not built |
| --- | --- | --- |
| Unit of encryption | Each data chunk, straight into its shard's buffer. 16 bytes of tag in 261 KB | A stripe: needs the copy |
| Last stripe | All chunks of a blob have one size | A short last stripe: a special case in every offset. Fixed 256 KiB chunks: a 12 KB adapter takes 3.7 MB |
| Commitment | A flat table of every chunk's hash, 10,304 bytes for 60 MB, in every shard file | A Merkle path for each chunk. The consistency check and repair need the other shards' hashes anyway, and the table is 0.17% of a shard |
| Matrices | Inverted in Python and cached; ISA-L only multiplies | ISA-L's inversion: the numpy fallback would need a second one |

Chunk size, in ms of one core for 60 MB at 10+4, best and worst of 5:

| Largest chunk | Encode | Verify 10 shards | Decode | Decode with the consistency check | Rebuild 4 |
| --- | --- | --- | --- | --- | --- |
| 64 KiB | 39.8-52.1 | 21.6-24.8 | 10.9-30.6 | 26.4-44.6 | 18.7-19.5 |
| 128 KiB | 29.3-31.5 | 16.0-17.0 | 6.3-9.6 | 17.4-19.5 | 11.3-13.6 |
| **256 KiB** | 25.2-27.1 | 12.5-14.9 | 5.4-12.6 | 26.9-30.4 | 12.0-14.5 |
| 1 MiB | 26.3-29.0 | 11.6-12.0 | 5.5-9.0 | 22.1-24.5 | 11.7-15.6 |

256 KiB is where encoding and verification stop improving. 128 KiB was faster for the checked decode in this one series; that was
not repeated or explained.

## Details that matter

- Every failure of a decode has one message. With inconsistent shards, one subset fails the re-encoding and another the
  authentication tag. Aggregators must agree on the reason for an exclusion, so the reason cannot depend on the subset.
- Padding must be zero, or one fingerprint and key would have many valid shard roots.
- `ctypes.from_buffer` refuses read-only buffers, so addresses come from `PyObject_GetBuffer`. ISA-L checks no bounds, so the
  wrapper checks every length first.
- The generator is tested against ISA-L's own `gf_gen_cauchy1_matrix`, and ISA-L's product against numpy's.
