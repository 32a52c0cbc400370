# Testing faulty parties on a running cluster

The simulator has lying validators, and the history checker has failing processes. Neither had a party that lies to the
client or to the aggregators, and those two packages had no tests of their own.

## How a server is made faulty

| Option | Verdict |
| --- | --- |
| A mock server for each behavior | It must reimplement enough protocol to stay in use, and then tests the mock |
| Switches in the product | Faulty code would ship |
| A proxy | TLS pins the keys, so it can only delay or cut; used for the trickle alone |
| Patch the real server before the launcher forks it | Chosen: 3 to 15 lines a behavior, and the harness still kills and restarts it |

Every patch logs when it takes effect, and the test fails if it never did.

A short deadline would let a loaded machine change the order of events at the close.
The tests sign the close record with the validators' keys instead. One test keeps the real deadline.

A file size limit of 0, set on a running server, makes the kernel fail every write. That reaches SQLite, which a patch of
`os.write` does not.

## Can the tests fail?

Nine bugs were planted in a copy of the source, one at a time.

| Planted bug | Result |
| --- | --- |
| The aggregator skips the fingerprint, or the consistency check | Both caught |
| An announced update is not subtracted | Caught |
| A standby yields while any active aggregator is busy, not all | Caught |
| The client accepts the proof of another record; one refusal; a barrier of one reply; unverified chunks | All caught |
| The client does not verify a certificate's proof | **Missed** |

The validator that forged certificates also forged heads. A submission asks for the head first, so the client had moved
on to another validator before it asked for the certificate. The log said that the fault took effect, which was true of
the wrong half. Each behavior that concerns a submission now answers everything else correctly, and the bug is caught.
For the same reason each call in those tests uses a new client.

A longer run sent 3,000 reads to a validator that mutated half of its 5,878 replies. Every result was right.

## What was not explained

The test that removes a holder during a repair took 52 s in two of its first three runs, and 8 s in the other. The
difference is close to the 45 s after which one repairer takes over from another. Every run ended with full redundancy.
The guess was the 600 s backoff in `_repair_blob`, which also applies when a node loses its turn just after it chose a
blob. 64 more runs, on later code, never waited, so it is unconfirmed.

The 83 cluster tests took 279 s on 2 cores.
