# What the history checker found

Each run had 33 KB updates and real processes behind the partition proxies, on a machine that other work also loaded
(load average 50 to 230 on 32 cores). Times here show orders of magnitude only.

| Run | Members | Time with faults | Faults | Updates | Result |
| --- | --- | --- | --- | --- | --- |
| First trial | 7 | 25 s | 6 | 93 | Bug 1 |
| Seed 1 | 40 | 2 min | 24 | 1,369 | Passed |
| Seed 2, commit 02ac109 | 40 | 24 min of 36 under load | 317 | 11,541 | No wrong answer or loss; 40 reports that the run itself caused (below) |
| Seeds 11 and 13, a fault every 0.6 s | 4 and 5 | 200 s each | 139 and 146 | 1,462 and 1,567 | Passed |
| Seed 12, the same | 7 | 200 s | 143 | 2,541 | Bug 2 |
| Seeds 12 and 14, with the fix of bug 2 | 7 and 4 | 100 s each | 73 and 79 | 765 and 264 | Passed |
| Seed 3, commit 37c8f59 | 40 | 90 s | 15 | 927 | Passed |

## Bugs in the product

**1. A conflict after the end of its round left no evidence.** With `skip_checks`, the client saw the member's other
certificate and raised `conflict` itself, because no storage node takes shards for an ended round. So it reported
`conflict` with no evidence on the ledger, and did not send what the option promises to send. The `conflicts` and
`freshness` checks both reported it in the first 25 s. Evidence needs no shards, so the client now signs the statement
and submits the evidence record. The scripted session of `test_checker.py` covers it.

**2. Correct aggregators were recorded as liars.** In one round of 376, all 7 updates were certified, so the aggregators
computed the model ahead of the close. A revocation then committed at index 2148 and the close at 2149. Two aggregators
attested the outdated manifest, the ledger refused it for 27 s, and the model that finally committed turned both
attestations into evidence. No fault was active when it began. The model was right, so only the rule "no evidence against a party
that signed no conflict" saw it. The tests with misbehaving members had found the same race minutes earlier, and commit
16198c3 fixes it; this run's checkout was older. The race is rare, so the later runs that pass say little, and the
deterministic test of that commit is the real guard.

## Bugs in the checker

**Restarted validators took up to 98 s to become ready**, with intact disks. The first guess was catch-up: it asks one
peer at a time, and an overloaded validator stretches its retry interval. But the slow ones were neighbors in the member
list, and so shared a proxy. One caught in the act followed the chain, yet saw 39 of 39 peers down. Its proxy had 469
connections in the accept queue, and the server none; it was ready 3 s after the queue emptied. A uvloop server accepts
one connection per loop iteration (measured: 251 iterations for 250), and peers gave up and reconnected faster than
that. The proxy now empties its backlog. The product's own server already accepts 32 per event.

**30 calls outlasted their timeout by a minute.** They all spanned the same 53 s, in which none of the 42 recording
processes wrote a line and after which the machine's uptime lagged its wall clock by about as much: the machine had been
suspended. The check now uses the monotonic clock, as timeouts do, with the same limit.

**10 final reads of single validators' logs failed.** The seed 2 run was planned for 30 minutes of faults and was ended
by hand after 8 of its 10 phases, for lack of time. The ninth had just killed 10 validators. So the final read ran
with those, 2 aggregators and 4 more storage nodes down. It returned every blob. The 10 logs agreed once their validators were restarted.

## Slow, but as designed

Rounds never pause in these runs, so repair stays at its paced rate: about 6 shards a second on a wiped node. A phase's
repair grew with the history, from 16 s at 1,500 blobs to 199 s at about 10,000. The checker allows 240 s, so a full
30-minute run may reach that limit. The limit has not been changed.
