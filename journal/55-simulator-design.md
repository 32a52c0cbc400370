# The simulator: what it runs, and how we know that it can fail

## Problem

The faults that break a BFT ledger are conjunctions: a crash between two effects, while one kind of message is lost,
while a faulty leader is in office. Real processes cover a few hundred such moments an hour. The goal was 100,000 seeds at
50 ms each, on the real `Replica` and `Ledger`.

## Decisions

- **Scenarios are data, and a seed generates one.** Named failures and random runs then share one runner and all checks.
  Each seed enables 1 to 5 of the 8 fault types, so that one type is not diluted by all the others.
- **A hash stands in for Ed25519** (BLAKE2b of public key and message), and messages are passed as objects. Forged
  signatures still fail. One seed in 100 uses real signatures and the real encoding.
- **Byzantine validators wrap the real replica** and change what it sends. They stay in step with the protocol for free.
- **Short runs.** A seed has 1.5 to 8 s of faults and about 15 blocks. Many short seeds reach more distinct moments than
  a few long ones, and their traces can be read.
- **The checks keep their own books** from sent votes and committed records. A check that asked the ledger for the input
  set would pass with `get_input_set` broken.

A profile at n = 7 puts 81% of the time in `Replica.handle_events`, so a faster simulator would gain little. We left it.

## What the planted bugs showed

The first generator passed 4,000 seeds with only its own artifacts as failures, which said little. So we planted 20 bugs
and counted the seeds at n = 4 that caught each.

| Planted bug | Caught in |
| --- | --- |
| Vote before `fsync`; finalize after nullify | 5 of 5; 5 of 6 |
| Receipts, close votes, sender unchecked | 5 of 29; 5 of 17; 5 of 63 |
| Barrier does not wait | 5 of 21 |
| Quorum minus one | 5 of 49 |
| Votes not resent; logged blocks forgotten | 5 of 177; 5 of 213 |
| Skipped views unchecked | 4 of 1,000 |
| Own logged vote not counted | 1 of 1,000 |
| Close ignores pending records | 0 of 1,000 |
| Anchor of a known header unchecked | 0 of 1,000 |

The zeros were holes in the generator.

- No run was long enough for catch-up to need a second batch, so the state "catching up" never occurred. Seeds now shrink
  the limits on batches, blocks, certificates and the view window at random.
- Revocations rarely met the close. The workload now sends one to all validators just before the earliest deadline, and
  just before the last member's update. That gave 1 catch in 1,500.

Four bugs remain rare under the generator (the anchor bug was still not caught in 1,500 seeds), so each has a focused
scenario. A bug of that rarity needs the full range of seeds, not the sample in CI.

"A lost log is treated as new" was caught in only 2 of 1,500 seeds, because the restart probes usually expose the
forgotten vote. The planted "no restart rule" therefore removes both defenses.

## Wrong guesses

- The first failures, 15 halts in 5,500 seeds, were the simulator's fault in both that we traced. A Byzantine
  wrapper signed votes before its replica had finished starting; the replica took them as proof of an old disk and
  discarded its log. With another log damaged, that is more than f.
- The first network delivered every message to whoever held the recipient's key, and kept retired keys running. That is
  kinder than TLS with pinned keys, and it hid the worst bug found (journal 57). The lesson: model the transport's
  refusals, not only its losses.
- A seed is a poor regression test, since any change to the code or the generator changes its schedule. The failing seeds
  are kept, but each bug also has a scripted test.

## Results

After the fixes in journals 56 and 57, with consensus as of commit e570acc, on 12 processes of a shared and heavily loaded
32-core machine. No seed failed. The last column is simulated time from the end of the faults to the next commit.

| Validators | Seeds | Process time a seed | Blocks | Epoch changes | Restarts | Longest recovery |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 0 to 99,999 | 53 ms | 1,497,375 | 29,473 | 201,796 | 4.65 s |
| 7 | 0 to 69,999 | 116 ms | 1,152,363 | 23,949 | 223,611 | 7.25 s |
| 40 | 0 to 999 | 3.7 s | 30,024 | 296 | 15,511 | 2.85 s |

The failure detector changed afterwards. At commit 74e82eb, 10,000 new seeds at n = 4 and 3,000 at n = 7 passed.
