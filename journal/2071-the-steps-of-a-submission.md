# 2071. A masked submission has five round trips, and prepares its masks during training

## Problem

In 0.3, `submit` with `parent=` had 7 round trips and 15 syncs in sequence. The goal was 4 and 8. A masked submission also took
0.8 s for 60 MB before its first byte, and up to 16 s in a process whose OpenBLAS had several threads.

## Method

One client submits 12 kB to 4 members. To count round trips, each of its calls to another member waits 200 ms, so the commit's two
count as one. To count syncs, each `fsync` of every process waits 200 ms; SQLite's do not. The machine was busy with other work.

| Milliseconds: least / median / most | Calls wait (3 runs) | Syncs wait (5 runs) |
| --- | --- | --- |
| 0.3 | 1,297 / 1,302 / 1,306 | 2,889 / 2,915 / 4,162 |
| **Now** | **879 / 893 / 895** | **1,670 / 1,707 / 2,105** |
| Now, but with a read barrier first | 1,084 / 1,089 / 1,122 | 1,677 / 2,106 / 2,534 |
| Now, but the outbox is synced before the upload | 866 / 873 / 897 | 2,068 / 2,080 / 2,895 |
| Now, but the home reserves after the validators | 875 / 877 / 877 | 1,876 / 2,277 / 3,733 |

The least times give 5 round trips instead of 7, and 8 syncs instead of 14. A busy validator adds one or two syncs.

These runs were plaintext. Since then, rule 4 of [2070](2070-one-outbox-file.md) has given a plaintext submission two syncs before its
upload, and its first read barrier back: a stale head could make it upload in plaintext what a later round masks. So the figures now hold
only for masked rounds, whose inspection runs beside the upload. They were not measured again.

## Changes

- **No read barrier before the upload.** One validator's head selects the round. A new certificate proves that this round was still open.
  Any other outcome reads a barrier, and starts again if the round has changed. A member of several tasks still starts with a barrier,
  because a stale head could lack another task's rollback.
- **No read barrier before the reservation.** It showed whether a returned certificate was an earlier call's, and so possibly revoked. The
  wrapped key is random, so comparing the statements shows that exactly. Removing it first broke four tests of
  [1560](1560-other-servers-prove-a-later-epoch.md): the barrier also kept a request from a quorum whose epoch was known to have ended. It
  now runs only in that case.
- **The home's syncs run beside the network.** The outbox file is linked before the first byte is sent, so a killed process leaves it. It and the
  sketch are synced during the upload, and the home's reservation during the validators'. `test_power_loss_after_the_signature_loses_no_record_of_the_update`
  fails without the outbox's sync.

With 60 MB, alone on a core: writing the outbox takes 21 ms, its sync 24 to 30, its removal 13, the range check 7 for each of the update and
the parent, and the sketch 105 (135 before its sums ran along rows). Whole submissions took 0.52 to 1.19 s, against 0.65 to 0.94 s in 0.3.
That noise hid the effect of every single change.

## Masking

40 trainers, 60 MB, seconds in three runs:

| | No prepared masks | Prepared pair masks |
| --- | --- | --- |
| One thread | 1.13 to 1.14 | 0.76 to 0.78 |
| Three threads | 0.57 to 0.76 | 0.43 to 0.53 |
| Three threads, and three for BLAS | 0.72 to 0.83 | 0.51 to 0.68 |

A client computes the sum of its pair masks one second after it gets a model, in 0.3 s, and holds 4 bytes for each value until it submits.
A submission stops that work, and uses the slices that are ready. A command prepares nothing. BLAS is limited to one thread during masking.

## Not done

- **The reservation beside the upload** would give the fourth round trip. A job that loses its home during the upload, or in a storage
  outage, would then miss the round, as in [762](762-reservation-after-the-upload.md).
- **The upload before the projections.** A node takes a shard only with the signed statement, which has the projection.
- **No epoch query in each submission.** Asking during training would miss a server that has become reachable since. A standing request to each server
  would lose nothing, but a connection with a call in progress is pinged every 2.5 s. At 40 members that is a calculated 3,200 pings a
  second, to save 6,600 requests a round. The queries stay. A long-lived client now also keeps its connections to the aggregators, so that they need no
  handshake. That gain was not measured.
