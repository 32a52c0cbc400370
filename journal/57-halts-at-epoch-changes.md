# Three permanent halts at epoch changes

Simulation found no safety violation in consensus. It found three ways to stop a validator or the whole ledger for ever,
all at a change of the validator set. Seeds are those of the generator at the time.

## 1. A proof from the future blocked catch-up (n = 4, seed 2062; 1 of 5,500 seeds)

Only the faulty validator held the finalization of the block E that ends epoch e. It sent a lagging validator a batch
with that valid epoch proof and an invalid anchor. The batch was refused, but the verifier had advanced to e + 1, and a
verifier never goes back. So the laggard refused every batch from the correct validators, who were still in e, and who
needed its vote to finalize E.

| Option | Result |
| --- | --- |
| The laggard sends E's finalization to peers that report epoch e | Fixed the seed. It needs a consensus connection, which a laggard whose key has been rotated lacks. |
| Advance the verifier only if the whole batch is valid | Not built. A valid one-block batch has the same effect on a laggard whose head is in an epoch before e. |
| `apply_batch` accepts anchors from the ledger's own epoch on | Chosen. |

The cost: a validator that is catching up trusts the validators of every epoch from its own head on, even after it has
seen a later one, as it did before it saw that proof. An anchor above the known end of its epoch is refused. Clients and
auditors keep the strict rule.

Our first two attempts at a regression scenario never halted, in 1,000 seeds each. A valid batch from the same epoch
puts E's finalization into the laggard's block tree, from where it spreads. The scripted test uses an invalid batch.

## 2. A validator missed its own key rotation (n = 4, seed 217; no faulty validator needed)

The first simulated network ignored that each end of a connection must be a validator in the other end's ledger. With
that rule modelled, 84 of 4,000 seeds failed (bug 1 was not yet fixed, and is among them).

A validator that missed the finalization of its own rotation kept its old key, which its peers refused. The bootstrap
fetch, which tries all of its keys, ran only while it was not ready, and it stayed ready in the old epoch. In the mirror
case only the rotated validator committed, restarted under a key that nobody knew, and refused to serve blocks because it
was recovering. Two rotations, or one and a silent validator, halted four validators.

Now a ready validator whose head does not advance also asks the peers that seem down, and a recovering one serves blocks to
validators. Asking all peers would cost a TLS handshake every 2 s on each validator of an idle ledger. After this and
fix 1, 14,000 seeds at n = 4 passed.

## 3. The new key waited for the end of catch-up (n = 7, seed 15; 1 of 3,000 seeds)

Two faulty validators completed finalizations for themselves only, and gave a lagging, rotated validator a few blocks
under a far anchor. It was now ahead of every correct validator and still catching up. The service adopted a new key only
after catch-up, so it could not connect, and the correct validators could not commit without its vote.

The service now restarts as soon as its head no longer names its key. Addresses still wait, because a historic address
may be unusable.

Bugs 2 and 3 are in the service, which the simulator only models, so `tests/unit/consensus/test_missed_rotation.py`
repeats them on real sockets.
