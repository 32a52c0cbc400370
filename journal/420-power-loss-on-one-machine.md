# 420. Power loss on one machine

## Problem

The version 2 code had never run with its unsynced writes dropped. [72](72-separate-machines.md) did that for release 0.1, on separate machines.
`python -m tests.history run` only killed processes, and the page cache survives a kill, so a missing `fsync` passed every run.

## Decision

`run --power-loss` puts the data on ext4 file systems in sparse images, in a private mount namespace. A power loss sends SIGKILL to the members' servers,
workers and clients, and issues `EXT4_IOC_SHUTDOWN` without a log flush. The ioctl follows a check that the descriptor's device is the loop device of that
image. A power loss uses no damage budget, and every phase has at least two of all members, each at a random time after a complete round.

I built only the chosen options, so the reasons are arguments unless a run is named.

| Question | Chosen | Rejected |
| --- | --- | --- |
| File systems | One for each server, and one for each home's `signed`, `training` and `cache` | One for each member. An `fsync` commits the whole journal, so one server would hide another's missing call. |
| Stopping | SIGKILL, and the ioctl without waiting for the exit | SIGSTOP first. Waiting for the stop lets every write finish, and without the wait a thread can see EIO. |
| Detection | Honest servers log each receipt, sent vote and committed height outside their volume. The check `power_loss` compares those since the last power loss with the volume, before the restart. | Only the clients' history. Repair and catching up hide the loss at one member. |
| Keys | Outside the volumes, with separate tests | The whole home. The run's own process signs proposals with those keys during an outage. |

## Runs

All have `--power-loss`, except 42001. Those with 7 or 13 members have `--deadline-seconds 4`, and two tasks except 42010. Those with 4 members have
`--max-fault-seconds 3 --mean-gap-seconds 1.5 --deadline-seconds 1.5`, except 42009. Updates have 0.6 MB unless stated. Up to four runs shared 14 cores.
A rebase turned 9e6529c into 8bef2af.

| Commit | Seed | Members, lying | Seconds of faults | Options | Power losses: some, all members | Shards, votes verified | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9d78808 | 42001 | 4, 0 | 20 | I forgot `--power-loss` | 0, 0 | | Passed |
| 9d78808 | 42002 | 7, 1 | 180 | | 10, 3 | 4,143, 12,758 | Passed. The report lacked `power_loss`; the history has no loss |
| 07db730 | 42003 | 4, 0 | 20 | `--disable-fsync storage` | | | No verdict: 8 verifications found losses, and I killed it in its waits for progress |
| 2b8ca52 | 42004 | 4, 0 | 20 | `--disable-fsync validator` | | | Failed as expected: a sent vote is lost |
| 07db730 | 42005 | 7, 1 | 180 | Members aggregate, erasure, audit watch | 2, 3 | 5,383, 18,988 | Passed |
| 07db730 | 42006 | 4, 0 | 20 | `--disable-fsync validator` | | | No verdict: as 42003, with 9 verifications |
| 07db730 | 42007 | 7, 0 | 2 × 90 | Two storage directories, lost nodes | 12, 5 | 13,607, 17,497 | Passed |
| 2b8ca52 | 42008 | 4, 0 | 20 | `--disable-fsync storage` | | | Failed as expected: a shard with a receipt is lost |
| 2b8ca52 | 42009 | 4, 0 | | SIGKILL to the run after 20 s | | | No verdict. Its 27 loop devices were detached and its images deleted |
| 2b8ca52 | 42010 | 7, 0 | 60 | 60 MB, members aggregate, a third of the nodes' images in memory | 4, 2 | 1,481, 2,267 | Passed |
| 9e6529c | 42011 | 13, 2 | 120 | | 6, 2 | 6,320, 19,447 | Passed |
| 8bef2af | 42012 | 7, 1 | 180 | Erasure, `--mean-gap-seconds 1.5 --max-fault-seconds 5` | 10, 4 | 4,380, 16,033 | Passed |

At the end of 42010, the images in memory took 4,763 MiB for 4,703 MiB of files.

**The upgrade.** On 07db730, a script cut the power of every server of the 0.1.0 fixture six times for each of the seeds 42101 to
42108, a mean of 60 ms after the start or the first vote. Every cluster then upgraded, served its history, ran a round and passed a replay. Some of the 48 cuts
preceded any commit, and some followed the upgrade. `test_upgrade_power_loss.py` cuts before and after each of the upgrade's commits instead, and passes.

**Homes.** `test_home_power_loss.py` cuts the power after each command of the founding, `keys create` and `keys rotate`. No file differed.

No run found a fault in the product.

## Wrong guesses

- I expected a run without `fsync` to reach its report. Rounds stopped instead, and each wait took its 240 s. The first lost acknowledgement now ends the run.
- The servers of 42003 and 42006 outlived their runs, which looked like a fault of the cleanup. My script had deleted the copy of the code that the guard
  process imports. 42009 repeated the kill without that.

## What this cannot show

- A write that has reached the loop device survives, even without a flush. So there is no volatile drive cache, reordering or torn sector.
- On ext4, one `fsync` commits every earlier change of metadata, and shards use `O_DIRECT`. A node that omitted only one of the two calls for a shard's file
  and directory could pass. The planted bugs remove every call of a role.
- The kernel closes a killed process's connections, so its peers learn of the outage sooner than after a real one.
- No power loss hits the auditor's home, a key file in the middle of a command, or a member while one of its processes is under another fault.
- Aggregators and clients have no log of acknowledgements, so only the history checks them.
