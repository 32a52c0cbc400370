# Review of the transfers

A reader who wrote none of it tried to lose data, leak an update, get a wrong answer, halt a round or exhaust
memory through the new transport, scheduler, read barrier, workers, standbys and relays. No finding loses or
leaks data, or gives a wrong answer. Times are virtual.

## Found

Each had a failing test first, except the third, which was found by reading.

| Where | Fault | Fix |
| --- | --- | --- |
| Data connections | A lying server made a client buffer an incomplete 16 MB message on each of 16 connections. | A data connection refuses a message at its header. |
| Data connections | The table of unacknowledged pieces had no bound. A client cancelled its calls, and ended each stall with one acknowledgement. | At most 64 for each connection. |
| Data connections | Idle connections that a NAT had forgotten each took their own timeout, in turn. | They are closed together. |
| Scheduler | A holder that sent 99.5% and then single bytes was neither silent nor slow on average. It was not replaced before the transfer's timeout of over 20 s. | A transfer is late at twice its timeout. One with a constant rate that was spared has ended by then. |
| Scheduler | Four liars that replaced other sources were the only running transfers, and so set the median. Denying only silent hedges a vote failed to one byte, and to a refusal in place of a stall. | No replacement has a vote. In the link model, the cost of 13 faulty relays changed by -0.10 to +0.15 s. |
| Scheduler | An exception in a poll lost its decisions and its timer, and hung every job. | It ends the jobs. |
| Reports | A changed report omits known measurements, and only an unchanged one was repeated. A liar can make any number of valid signatures, and so change a forwarded proof forever. A receiver that had lost the first report never got the measurements. | A report that changes omits nothing if none has been complete for 8 s. |
| Standbys | A slow machine waited while the third highest count of the others grew. Two liars raised theirs by 1 every 4.5 s: a round of 20 members took 81 s. | The threshold of the others must each gain. The round takes 40 s, of which 5 s are the timeout. |

The table of clock offsets also had no bound, and now has one.

## Changed tests

- The round simulator's check of the link's limit subtracted the largest transfer, and allowed equality. It now
  subtracts the last one started, is strict, and compares the scheduler's count of bytes with its own.
- The test of an upload's concurrency had gone from an equality to `<= 7`. The value is 3, and is asserted.
- The test of stalled transfers of a later priority waits 5 s again where the samples are slow, and asserts that
  none is late. The test that a slow download makes uploads avoid its host no longer ran the scheduler, and
  now does.
- The bound on the cost of faulty relays had gone from 1.5 to 2 s with a second round. It is 1.5 s again; the
  worst case, 13 colluding relays, costs 1.43 s.
- `check_awaited_keys` only adds a violation, and the planted bug's pattern is narrower. The test of a reinstated
  auditor keeps its assertions.

## Not broken

- **Bodies.** 60 seeded runs of up to 128 uploads and downloads closed or froze a random end of a data connection
  every 10 ms, and cancelled 30% of the calls. No call failed, every body matched, no buffer was written after
  its call, every reply was released once, and all counts returned to 0. The script is not in the suite.
- **Sessions** (read, with the existing tests). A join needs the session's exported secret and its key, and a
  revoked key loses its data connections at its next request.
- **Read barrier** (read). A header counts only once the verified head is as high, so a false one can neither
  lower the result nor stand in for a quorum. A validator that collects votes has sent no vote for them.
- **Measurements** (read). A signature binds the round, the slices and the input set. A liar cannot withdraw a
  proof from a standby that has timed out, because the standby's own report keeps it. Rows and chunks still
  leave a machine only for the ledger's decision.
- **Relays and early reads** (read). Nothing is stored or served before it is verified against the attested table.
- **Config rows, the trusted epoch, the process pool and a client's close** (read). No fault was found.
- **Parity checks with covering groups** (read). Holders that prepare for one group pass, but passed before too,
  since one passing group was always enough.

## Left

These cost time, within a bound, and were found by reading.

- Three liars among the four peers that answer echoes can hold the link's limit at its minimum, and two can let
  it grow to its maximum.
- A vote in the typical duration is an endpoint's. Liars whose nodes are most of the running first transfers,
  with few completions beside them, can stretch their deadline to the transfer's timeout.
- A chunk's transfer includes the wait for the hash table, so a late table makes correct holders look slow.
