# Headers commit to a small state, and only validators run the rules

## Problem
The starting design has every party follow the ledger: 160 storage nodes, 5 aggregators and each client. It does not
say how a one-shot client learns the open round, its parent and the current members without replaying a year of
blocks, or how "not found" is proven.

## Options
1. **Every follower is a full replica.** One code path, but 160 SQLite commits per block (estimated 1.3 CPU s a round,
   3% of the whole budget), 4 GB a year on each storage node, and a CLI call cannot do it at all.
2. **Merkleize the whole state.** Every answer, including absence, has a proof. A sparse Merkle tree over 2.1 million
   certificates a year costs about 20 hashes and 20 database rows per write in Python, on all 40 validators, and makes
   catch-up several times slower. Not built.
3. **Split the state** (chosen). `State` is what the *next* round needs: epoch, record count, the digest of the config,
   and the current round with its at most n certificates (2 KB at 40 members). Every header carries its digest. The rest
   (blobs, ended rounds, evidence) is in history tables that no header commits to.

These were estimates, not measurements: options 1 and 2 were rejected on paper.

## Consequences
- One reply (`HeadProof`) gives a client everything for a submission. An aggregator keeps no state at all: after a
  restart it reads the head and the round again.
- A validator whose rules diverge produces another state digest and stops voting at once.
- An audit bundle starts from the state after the block that opened the round, and replays only that round's blocks
  with the real rules. That needed one new rule: a record that ends a round or an epoch is the last of its block.
- History answers have no proof. They need the same answer from f + 1 validators, evaluated *as of a record count* so
  that validators at different heights still agree. Records themselves always have proofs.
- The read barrier moved to the validator's side. The design had the client collect notarizations, forward the highest
  and wait. Now each validator delays its reply until it has committed at or above its own highest notarization, and the
  client takes the highest of q replies. Any commit has f + 1 correct finalize voters, one of which is among the q.
  That is one round trip, and the client verifies one certificate.

## A history tree, not a finalization for each block
I first wanted to drop the Merkle tree of headers and keep each block's own finalization as its proof. That is 1.7 KB
per block, about 4 GB a year with uneven arrivals (one block per update), and an old record would be proven only by
validators that may have left years ago. With the tree, a validator keeps one finalization, every proof ends at the
*current* validators, and `Verifier` can refuse anchors from earlier epochs outright.

## Trailers
The empty descendants of a block that ends an epoch have heights that the next epoch uses again. A finalization of one
would have been a valid "head" for a light client. They carry `is_trailer`, and no proof may have one as its subject.

## Bugs found
- `Verifier.verify_anchor` skipped the signature check for a header that it had seen before. The answer was still true,
  but a proof with a broken certificate could be saved and passed on as valid. Found by a unit test that corrupts each
  field of a proof.
- A member could certify one fingerprint in round r and again in r + 1 (allowed after a round without a model), then
  revoke only the first. The revocation now applies to the current round too. Found by reading the rules against
  promise 4.
