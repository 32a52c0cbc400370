# 903. Three faults of lying holders that stay open

**Found by** models that read the journal and the manual. Each has an expected failure in `tests/known_issues`.

## A member that blocks repairs gets a correct node declared lost

The commit "Declare a node only for blobs that no single member can block" replaced the rule of two senders. It intersected, over the missing blobs, the members that
could each block the repair, and declared the node only once none remained. The expected failure then passed, but six tests of `test_own_state.py` failed: with the code 2+1 and
the same holders for each blob, a node that really could not restore its shards was never declared. A challenge cannot tell those two cases apart, and only
a declaration gets the shards moved in the second. So the attempt was reverted.

## A move without data, and a shard that exists only for a challenge

No fix was tried in code, because no check can close either.

A repairer has the whole ciphertext. So the colluding new holder can obtain any byte that a witness or a challenge demands, or can store the shard, pass every check,
and then delete it. Up to that deletion its messages equal a correct node's, so any rule that ever counts a correct node's move also counts this one.

Likewise, a node that obtains its shard for each challenge answers as a correct node with a slower disk does. A timer that remembers earlier failures would catch the schedule of
the expected failure, but not a liar that fails no probe. [521](521-forgeable-evidence.md) has the rejected defenses, and the reason why a node that keeps only the hash tables of updates cannot be declared safely.

In both cases the shard is on a faulty holder, which is one of the `parity_shards` that a blob tolerates.
