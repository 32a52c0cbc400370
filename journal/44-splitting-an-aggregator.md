# One aggregator on several machines

An aggregator receives every update. At 1 Gbit/s that takes 21 s for 40 x 60 MB (journal 80), and would take 9 minutes for
100 x 600 MB. One operator's K machines have K links. Journal 06 set the idea aside because of the fingerprint.

**Decision: whole updates on one machine stay.** Splitting the stripes works, and four machines finish a burst about 5 times
sooner. With uneven arrivals at the default size it gains nothing. The prototype is `benchmarks/split_aggregator/` in commit
**e377a77**, and ec38868 removes it.

## The prototype

It runs beside a consortium with an auditor's key, follows the ledger and attests nothing. Each machine reads its stripes of
every certified update from the storage nodes over TLS, checks them against the shard root, encodes them again, decrypts
them and adds them with the product's kernels. At the close the machines exchange their sums of squares, each derives the
clip factors, and the last machine gathers the model.

Stripes do not end at the norm's segments. Reading one more stripe would cost a third more at K = 8, so a machine passes its
incomplete last segment, under 128 KiB, to the next one.

| Mode | Each machine reads | The fingerprint |
| --- | --- | --- |
| `state` | Its stripes of every update | The BLAKE3 state passes from machine to machine |
| `forward` | Its stripes of every update | One machine for each member fetches the others' plaintext |
| `whole` | All stripes of every K-th member | Checked locally; the machines exchange their int64 sums at the close |

A local test runs each mode with a valid update, a clipped one, a NaN, a wrong fingerprint and one wrong parity chunk that
only the middle machine reads. The inputs, exclusions and model bytes equal the certified ones. With the corrections at the
close disabled, it fails.

## Measurement

20 members with 60 MB updates, one machine each, in six regions 20 to 80 ms apart, and eight more machines in the first
region. Machines had 4 cores, or 8 with one of the five real aggregators. Every link was capped at 1 Gbit/s, also between
the eight. The machines were shared and virtual, with tunnels and 60,000-byte packets, so speeds vary. The product's source
was that of commit 177ad21. After two warm-up rounds came three passes, each in another order, in which all variants met the
same arrival times. Uneven updates arrived over 15 s, the density of journal 80. **All 38 models equalled the certified
model bit for bit.**

Seconds from the last `saved`, every round:

| | Burst: computed | Burst: gathered | Uneven: computed | Uneven: gathered | MB between the machines |
| --- | --- | --- | --- | --- | --- |
| The product's three active aggregators, median (range) of 18 rounds | 9.0 (7.9-10.3) | | **0.24** (0.0-0.87) | | |
| K = 1 | 11.14, 9.13, 10.02 | 11.15, 9.14, 10.03 | 0.78, 0.79, 0.73 | 0.79, 0.80, 0.74 | 0 |
| `state`, K = 2 | 3.80, 3.94, 3.78 | 4.77, 4.88, 4.38 | 0.49, 0.70, 0.64 | 1.19, 1.56, 1.30 | 30 |
| `state`, K = 4 | 1.97, 1.39, 1.88 | 2.59, 2.00, 2.24 | 0.29, 0.27, 0.29 | 0.73, 0.67, 0.66 | 47 |
| `state`, K = 8 | **0.54, 0.70, 0.67** | 1.03, 1.17, 1.11 | 0.30, 0.37, 0.28 | 0.73, 0.81, 0.70 | 62 |
| `forward`, K = 4 | 4.44, 3.62, 5.64 | 5.21, 3.99, 6.08 | 0.63, 0.61, 0.65 | 1.00, 0.98, 1.02 | 947 |
| `whole`, K = 4 | 4.83, 3.89, 3.96 | 5.45, 4.28, 4.33 | 1.88, 1.73, 1.85 | 2.42, 2.15, 2.31 | 404 |

The last `saved` of a burst came 2.1 to 3.7 s after its start, and reads begin before it, so the burst columns fall faster
than 1/K. From the start, the medians are 12.4, 6.9, 4.5 and 3.4 s for K = 1, 2, 4 and 8. The machines together used 3.3 to
3.7 CPU s a round at K = 1, and 5.6 to 6.7 at K = 8. The warm-up bursts were computed after 0.61 s (`state`, K = 8) and 3.91 s
(`whole`, K = 8).

Three things limit the comparison:

- The product starts a read when the sender announces its upload, and the prototype only at the certificate. That is most
  likely the 0.5 s between the first two rows. With announcements, the split could gain at most the product's 0.24 s, of a
  close-to-model time of 2.95 s (2.2-3.4) in these rounds.
- The prototype does not store the model. Its machines could encode their own stripes without gathering, but a holder takes a
  shard in one request from one sender. So a product would fall between "computed" and "gathered".
- One aggregator was split, as a sixth reader. If all five were, each member's link would send 5 x 60 MB in a burst, which takes 2.6 s
  for any K. So more than 8 machines cannot help at 40 members.

## The fingerprint

The fingerprint is the BLAKE3 of the whole payload, and no machine has that.

| Option | Traffic for each update | Trust and other costs |
| --- | --- | --- |
| Pass the hash state (built) | 1,912 bytes for each machine | The same check. It is serial: 10 to 20 ms for the model, at every K. The Python binding cannot export a state, so the prototype calls BLAKE3's reference C library and copies a structure that is partly private. That is one more native dependency, with the same build on every machine. |
| Subtree chaining values | About 1 KB for each machine | The same check, in parallel, which would save those 10 to 20 ms. The Rust crate has it (`blake3::hazmat`), and the Python binding 1.0.12 does not. The best choice once it does. |
| Forward the plaintext (built) | (K - 1) / K of the update | The same check, with today's binding. A link carries (2K - 1) / K² of the round, so four machines were no faster than two with `state`. |
| Define the fingerprint as a hash of block hashes | 32 bytes for each block | As strong, but it changes every certificate, content key and audit bundle, and `b3sum` of a file no longer gives its fingerprint. |
| Skip the check | None | **Unsafe.** The shard root still makes all aggregators agree. But a member could have one fingerprint certified and other bytes averaged, and the round would then fail every audit. |

In every option the machines trust each other's results, and each holds the group key. Other members see one aggregator, so
the threshold is unchanged. But it now fails, or leaks every update, if any one of K machines does.

## From which size splitting wins

Let T be the round's bytes divided by the link's 115 MB/s. Splitting wins when the updates arrive within less than T, and
saves at most T (K - 1) / K. The table is a **projection**, by the prototype's `projection.py`: median seconds from the last arrival until
all is read, for K = 1 and K = 4. For the measured bursts it gives 10.4, 5.4, 2.7 and 1.4 s, which is 1.5 to 2.0 s below the
times from the start at every K, about the time of an upload.

| Round | Burst (T) | Arrivals over 30 s | Over 120 s | Over 480 s |
| --- | --- | --- | --- | --- |
| 40 x 60 MB | 21, 5 | 0.5, 0.1 | 0.5, 0.1 | 0.5, 0.1 |
| 100 x 60 MB | 52, 14 | 23, 0.1 | 0.5, 0.1 | 0.5, 0.1 |
| 40 x 200 MB | 70, 18 | 41, 0.5 | 1.7, 0.5 | 1.7, 0.5 |
| 300 x 60 MB | 157, 41 | 127, 11 | 37, 0.1 | 0.5, 0.1 |
| 40 x 600 MB | 209, 53 | 180, 24 | 94, 1.3 | 5.2, 1.3 |
| 100 x 600 MB | 522, 132 | 492, 103 | 404, 14 | 49, 1.3 |

- At the default size, four machines save 15 s of a 600 s round in a perfect burst, and nothing measurable otherwise.
- From about **10 GB a round** (170 x 60 MB, or 40 x 250 MB), they save over a tenth of that round in a burst. From about
  14 GB they also gain when arrivals are spread over two minutes.
- At 100 x 600 MB, one 1 Gbit/s link is busy for 87% of the round, so something must change.

A faster link should come first. One aggregator on 8 cores handled 1.3 to 1.9 GB/s on loopback (journal 06), which is more than
eight links of 1 Gbit/s, with no new code and no new way to fail. Splitting is for an operator who cannot get such a link, or
for rounds that would saturate 10 Gbit/s. It would also need what the prototype lacks: recovery from a lost machine,
announcements, exclusion of unreadable updates, late revocations, `trimmed_mean`, and storing a model from parts.

## Wrong guesses and failures

- Journal 06 said that one machine would have to see every byte. That is true of the binding only. Passing the state and the
  incomplete segments took 2 MB a round at K = 4, and 10 MB at K = 8.
- I expected the split to shorten the last update's read with uneven arrivals. It does, from 0.7 to 0.2 s, but the product
  already hides that read, and gathering the model takes back 0.4 to 0.8 s. Two machines were slower than one.
- Eight machines were no faster than four for one update. Its read stays near 0.2 s, presumably round trips of up to 80 ms.
- `whole` looked like the simple answer, because it has no fingerprint problem. But the sums are twice the model's size, and
  exchanging them took 1.1 to 2.0 s after the last read.
- In the first rehearsal, on a busy machine, the prototype fell a round behind the real aggregators and stopped, because it
  followed only the current round. It now queries a round that has ended.
