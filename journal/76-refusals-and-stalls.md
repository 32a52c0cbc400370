# Two ways for a few parties to stop or delay others

Both were found by reading, and confirmed by a failing test before the fix.

## Five refusing nodes blocked an upload for ever

An upload gives up when more nodes refuse than may lie, so that a closed round is reported quickly. The caller checks the
ledger and retries. Only unavailable nodes were remembered, so the retry asked the same nodes first. A refusal arrives
before any replacement can store a shard, so every attempt ended the same way, with 155 good nodes unused.

The nodes need not lie: one that lags behind the ledger answers `round_not_open`. A model's upload has the same loop, so
the round could stop too.

A set of refusing nodes inside the upload would not help an aggregator, which starts a new upload for each attempt. A
refusal now marks the node as suspect for 30 s, like any failure. After a true refusal, the client's next upload within
that time prefers other nodes, which is valid.

## An announced update delayed the model

Aggregators add an update when its sender announces the upload. If it is never certified, the close subtracts it, which
reads it again from the holders that the sender named. If those stop answering, the read waited for every transfer timeout.
That test took 36 s with 12 KB updates, and the timeouts grow with the size. A member with one storage node of its own could
do it in every round.

The subtraction now gets 3 s plus 1 s per 20 MB, and after that the sums are built again from the real inputs. A timeout on
a slow but correct link costs the same rebuild, and never changes the result.

A member can still force that rebuild. Keeping announced payloads until they are certified would prevent it, but takes
60 MB for each. Ignoring the announcements of a member whose last one was not certified is the cheaper next step.

The check of announced against certified holders also stopped at the shorter list, so a short announcement hid wrong
holders from it. It now compares the whole lists. That change has no test: it only saves time.

## Two tests whose fault did not always occur

A run on two shared cores failed two tests. In both, the round was right, and the assertion that the fault had *happened* failed.

- The stalled announcement is added by the first aggregator for certain, but the other two could finish the round before its
  timeout. The test now pauses the third, so the round depends on the first.
- The clients still avoided the faulty nodes after the previous case, so no upload was refused. They now start each case
  without that memory.

Both changes make the fault certain. No assertion, limit or seed changed.
