# 500. Ledger version 3 and its upgrade

## Problem

Several fixes need new ledger rules: a node that reinstates itself, key shares and rollbacks of finished tasks, overdue rounds, and evidence under replaced keys.
Blocks of versions 1 and 2 must still execute to the same digests, and members should stop only once.

## Decisions

**One record for each step.** A 0.1 ledger commits `upgrade` and then `upgrade_3`, in two epochs. A direct step from 1 to 3 would have been a second record with
the fields of the first, and a second path through every verifier. Two steps cost one more block. `ledger/upgrades.py` says which record comes next.

**The upgrade does not end the rounds.** The upgrade to version 2 had to, because keys and fingerprints changed. That choice caused a fault: members submitted
their adapters again under new fingerprints, and a revocation of the old one missed the copy. It is also worse for a decided round, whose inputs count as disclosed
and can never be submitted again. Version 3 changes no key, slice or fingerprint, so each round continues. Its round config keeps `version = 2`, so a rule
tests the version of the config in force, unless it must not apply to what was signed before the upgrade.

**A group key's `version` is its format.** It used to equal the ledger's. Keeping that would have forced a rotation of every task's keys, and made each
round wait for it, for no change of the keys.

**Rules are listed by the version that introduced their record,** and `ledger/v2` and `ledger/v1` list what differed. Version 1 inherits the differences of
version 2, so a rule that changes now cannot silently change the replay of 0.1.

**`State` omits the new fields from its digest while they are empty,** as it does those of version 2.

## Checks, and what they found

- Commit bc2ea0d itself wrote a cluster with an open, a closed and a decided round, and a lost node. `test_rounds_in_progress.py` kills the validators before
  and after the upgrade's commit, starts one late, and expects every saved update in its own round's model.
- The simulator draws genesis versions 1, 2 and 3. It first ended a run at version 2: its progress check was satisfied by the round that the first upgrade
  ends. It now also requires the last version.
- Three planted bugs were no longer caught, because they replaced a rule of version 2, which no new block uses. Their tests failed as they should.
- `cluster start` waited only for new group keys, which this upgrade does not need. A validator now reports that it waits until the ledger has the last version.

## A flaky test on the released commit

The first full run at bc2ea0d had one error: a test could not listen on the port of an aggregator that it had just killed. `stop_processes` took a released lock
for the end of a process. Linux drops POSIX locks while it closes the descriptors, and releases the sockets afterwards, so that is the likely cause; the race was
not forced. `stop_processes` now waits until every thread of the process has ended.
