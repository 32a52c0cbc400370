# 696. Standbys read whenever their link has room

Revises [620](620-what-standbys-read.md).

**Found by** a model that compared the changed tests with their earlier forms ([691](691-whole-suite-and-second-reading.md)).

## How it showed

`test_decided_round_ends_while_one_machine_has_the_lost_input` loses an input after the decision, and restarts four of five aggregators. It got no model, and its workload
had been changed to restart only three.

## Cause

To save reads, a standby read only in pauses, and not at all once the inputs were final. So only the three active machines had a decided input, of which two may lie.

## Fix

That rule is removed, with its two constants. A standby reads at its lower priority whenever no active read waits, as in 0.2. A slow machine still hands over.
Reading ahead only for small models would have passed the test, and left the real size as it was.

**Test:** the original case is back, beside the two that had replaced it.

## Cost

In the simulator's healthy burst of 12 x 60 MB, the aggregators read 1.06 times the required bytes with five of them, and 1.5 times with all members. The limit was 1.05.
Entry 620 has the figures of both rules for 40 members. The figures on stock hosts were measured with the removed rule, and not again.

Three tests asserted the saving. They now assert what remains: a machine's standby reads follow its active ones, it reads a slice at most once, and it sends each
measurement once.

In a burst that fills the links, a standby still has little at the decision. A lost decided input then needs one of the active machines or its holders.
