# An inspector keeps one append-only file for each round

## Problem

An inspector must have the seeds on disk before it signs, count challenges across restarts, log a decision before it
releases, and delete seeds after 30 days. The first is on each submission's path, and the third on the path from the close
to the model.

## Options

None of these was timed. They differ in their number of syncs and in how they fail.

- A file for each update needs two syncs, one for the directory. A separate log of releases could be lost while the seeds
  survive, which is the one unsafe state.
- SQLite needs one sync, but keeps deleted rows in free pages and its log, and one corruption affects 30 days.
- One file for each round is created when the round opens, so an entry needs one sync. Deleting it is an `unlink`.

## Choice

One file for each round and context, with checksummed entries: encrypted seeds, verdicts, and the release. The seeds are
synced while their masks are expanded, so the sync adds to an approval only if it is the longer of the two. They are also
the count of challenges. A refused update's seeds stay, since the other two inspectors may have approved it.

The inspector follows blocks beside heads. The decision's record then arrives with the head that proves it, and the
statements arrived earlier. Aggregators ask before the decision, so a release is one sync and one message after the
inspector sees the commit.

## Lost and old disks

A lost disk has no seeds, so it releases nothing. An inspector answers only after a read barrier, and only for the current
round, so an old disk releases nothing for a round that has ended, and otherwise releases for the committed decision.

One case remains: a copy from between the approvals and the release, together with a fork that decides the round again.
That copy cannot be told from a restart after a power loss, which must release. Asking the other inspectors was rejected,
because a fork can already show each of them another decision. The runbook says never to restore the directory.

## A replaced key

Senders connect only to the key that the round pins. A server that switched keys with the ledger would stop a consortium with
one inspector until the deadline, so it keeps the old key until a masked round pins the new one.
