# 2751. Two holes in the near-copy check

## A stored update has noise and rounding

A restored home compares with updates that it unmasks from the store. The noise of Adam's first step puts those 29% away from the adapter, and the radius is 10%. Round 1's rounding can do the same.

| Option | Result |
| --- | --- |
| Subtract the noise | Its key depended on the adapter's fingerprint, which a restored home lacks. |
| One key for each parent, and sketches of the dithered values | Equal noise cancels in the difference of two sums. |
| A radius of 39% for stored updates | It refuses new training up to that distance, and 16-bit noise has no fixed size. |
| One key for each round's `context`, and the new update is compared with the earlier round's noise too | Chosen. The radius stays. A round sums one update of a member, so no noise enters two sums. |

That second sketch also has the open round's rounding. Only equal steps give errors that cancel, so the earlier round's step is not fetched. Only a home that has read a stored update pays for this.

The test with momentum then showed that a restored home did not ignore the momentum's direction, because its log lacked the first round on that parent. A masked round now takes it from the start of [2750](2750-noise-in-the-client.md).

## A missing parent

The exemption for continued training took the distance to a parent without a sketch as 0. So it exempted every adapter, also an old one under a new parent's name. That failed open, and a test with a deleted file
got such a copy saved. Without the sketch there is now no exemption.

The files of parents and of updates had the same bound and are cut at different times, so a long run would then have refused steady training. The parents' file now has twice the bound.

## Left as it is

- **The oldest key confirms a guess** ([2625](2625-keyed-adapter-fingerprints.md)). A tag under the round's pinned key would end that. But the ledger could then no longer refuse the same adapter across a rotation, which matters
  more than a thief who can already repeat a training bit for bit.
- **An inspector confirms a guess, or estimates dominant values.** Noise below the step does not help: the 256 sums of the difference from a right guess are still small. Only noise as large as the unknown record's effect would.
