# Where a masked round spends its time

## The question

One machine cannot answer this: 40 masked members need more cores than it has, and its test network drops packets for lack of them.
On 40 separate stock hosts, how long do a masked burst and close-to-model take beside 0.3 and beside plaintext with all members
aggregating, and which step is now the longest?

## Method

40 members with 60 MB each had a shared virtual machine with 4 cores, three inspectors one with 8, and the auditor one with 4. Six regions were
20 to 90 ms apart. Links had 1 Gbit/s, 0.01% loss, 1,500-byte packets, CUBIC and default buffers, and went through tunnels that use the
machines' cores. Traffic was realistic, and every model was checked. The shares and limits are counted as in
[1600](1600-where-a-round-spends-its-time.md). Each column is **another set of machines**, whose speeds differ by up to a factor of 2, so only
figures within a column compare directly. No first round is included. 0.3's five aggregators had 4 cores too.

## Results

| Seconds, each round | A: 9e6833e6 | B: 0a036d9e | C: 63ccf73e | Goal |
| --- | --- | --- | --- | --- |
| Masked: close-to-model | 2.60, 2.70, 2.44 | 1.68, 2.00, 1.78 | 2.19, 2.33, **4.99**, 1.74 | 2.0 |
| Masked: last-submit-to-model | 18.8, 18.4, 15.0 | 5.8, 6.6, 7.6 | 8.4, 6.8, 10.7, 7.8 | 4.5 |
| Masked: burst | 22.8, 22.6, 24.8 | 13.9, 14.5, 13.9 | 17.6, 15.8, 16.3 | 1.15 times `all_reduce` |
| Close-to-model with 7 members' servers killed 3.5 s after the last submission began | | 3.26 | 5.04 | 2 s more |
| The same with an inspector killed | | | 2.59 | 2 s more |
| `all_reduce` in buckets | 11.4, 14.0, 14.8 | | 9.3, 10.9, 13.4 | |
| Plaintext, all aggregate: burst | 0.3: 16.6, 18.6 | | 15.9, 18.1, 18.8 | |
| 0.3, all aggregate: close-to-model; last-submit-to-model | 3.53, 3.40; 7.7, 7.5 | | | |
| 0.3's default: close-to-model | | | 11.4, 12.3, 13.8 | |
| 0.3's default: last-submit-to-model; burst | | | 18.7, 19.8, 19.9; 25.8, 25.4, 23.7 | |

In C, a masked burst took 0.90 times a plaintext one in which all aggregate, and 1.5 times `all_reduce`. Close-to-model was 5.4 times as fast as
0.3's default, and a burst 1.6 times.

**A found that OpenBLAS's threads spin.** A trainer's process has one for each core, under the client's own thread pool. Masking took a median
of 2.7 s, and up to 16 s. With one BLAS thread and pair masks prepared in advance, it took 0.86 s in B. The servers and the commands already had
one thread, so no earlier measurement had shown it. Between A and B, the aggregators' changes ([2090](2090-masked-rounds-in-the-coordinator.md) to 2093) also moved the attestation from 1.1 s after the
last `saved` to 0.6, and the download's ([2111](2111-the-end-of-a-masked-round.md)) shortened the slowest member's tail. They were not measured apart at this size.

**C is slower than B, and the cause is not separated.** Several of its machines were much slower than the rest. It also has the spacing of blocks
([2170](2170-fewer-blocks-for-spread-arrivals.md)), with which the median wait for a commit rose from 0.17 to 0.50 s with spread arrivals.

## Where the time goes in C

Triples are the seconds after the round's first submission at which 50%, 90% and the last had finished.

| | Burst (the median round) | Arrivals over 30 s (the round of 2.33 s) |
| --- | --- | --- |
| Duration | 16.3 | 35.4, of which 6.8 follow the last submission and 2.3 the last `saved` |
| Limit of the links | 2.4, for 294 MB | 0.24 after the last `saved`, for 30 MB |
| Plain TCP on such tunnels, in the design study | 10.6 to 12.4 | 1.2 to 1.7 after the last `saved`, without storing the model |
| Saved | 8.4, 12.3, 13.7 | 26.1, 32.2, 33.1 |
| Aggregators have read | 13.8, 14.0, 14.1 | 33.3, 33.5, 33.7 |
| Computed | 14.5, 14.7, 14.8 | 33.6, 33.7, 34.3 |
| Attested | 14.7, 14.7, 14.7 | 34.2, 34.2, 34.2 |
| Certified | 16.0, 16.0, 16.2 | 35.1, 35.2, 35.2 |
| Members hold the model | 16.0, 16.1, 16.3 | 35.2, 35.2, 35.4 |
| Long tail: of `saved`; of the model | 1.5; 0.2 | 0.9; 0.2 |
| One submission in all such rounds: median; slowest 1% | 8.2; 13.7 | 3.8; 10.0 |
| Its median steps: masking, shards, commit | 1.0, 6.1, 0.9 | 1.1, 1.8, 0.5 |
| Hosts: transferring, computing, waiting | 77, 10, 13%; disks 4% busy | 46, 6, 48%, of which 39 before their own submission |
| Why the last were last | Slower machines: the last four to save used 69 to 85% of their CPUs, against a median of 55% | The last arrivals; the last hosts to compute were the four slowest machines |

| CPU seconds of a burst | Clients | Validators | Nodes | Aggregators | Inspectors |
| --- | --- | --- | --- | --- | --- |
| Masked | 116 | 58 | 134 | 239 | 101 |
| Plaintext, all aggregate | 64 | 49 | 162 | 238 | |

Members as inspectors were not measured. In the round of 4.99 s, the median member had the model after 2.0 s. The slowest machine, whose own
submission had taken 16 s, saw the certificate 1.5 s after the others.

## What stands in the way

1. **Aggregators receive 11.0 GB where three readers need 7.2.** The first standby reads ahead, and cancelled duplicates still arrive. The hosts
   transfer for 77% of a burst, so these bytes are its largest remaining cost.
2. **The certificate follows the attestation by 0.7 to 1.4 s,** while 14 holders pull their shards. The median member already has the delta.
   Certifying before storing, with an 8-bit delta, is the next step for close-to-model.
3. **A submission is serial:** 1.1 s of masking precedes the first byte, because the upload's authorization signs the projection. Its 84 MB of
   shards then take 1.8 s, and 3 to 5 s on a slow machine.

Jumbo hosts, a failed leader and a repair beside rounds were not measured.
