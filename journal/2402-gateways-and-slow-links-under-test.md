# 2402. Gateways and slow links under an independent test

A tester ran a pilot from the manual, with faulty gateways, kills and slow links. Each figure is one run on a busy machine.

## Every end of a session counts

A stream that ended after 10 s counted as a proxy's periodic reset, and the client stayed. So a gateway that delayed the handshake,
forwarded no reply and closed the stream after 10.2 s censored a trainer until its timeout.

| Option | Why not |
| --- | --- |
| An end is routine after progress | The gateway passes the reads, and ends the session at the upload |
| Open a stream on all gateways, and take the first | A liar answers first |
| Every end counts | With resets and a second gateway that is down, each reset costs a timeout, which doubles to 80 s |
| And an unreachable gateway comes last, while it is retried in the background | Chosen. The submission took 15 s |

A gateway could also refuse the client in the name of an unpinned server, which ended the session without a failure.

A gateway that adds just under 5 s to each round trip is still kept. With 4.5 s, a submission took 30 s. The probes of `doctor`
and `monitor` have shorter timeouts, and were not run. With periodic resets, a faulty gateway gets every second turn.

## One quota for a port

Each server of a port has a quota, and a member could name any of them. Now only a connection with the gateway's route may open streams,
and the front tells a server when that route has moved. A storage node also forwards at most 8 payloads for a member in a round.

## A second in flight

A download had four windows of 3 MiB or more in flight, and a forwarded upload six of 4 MiB. On a slow link they all end late and together, so they were
hedged, a kill lost them, and the download's file waited for 3 s after the first of them. Both now start at 128 KiB, and each window lasts about a second.

| Bytes, relative to the payload | Before, by the tester | Small windows | And the excuse below |
| --- | --- | --- | --- |
| `model get`, 48 MB at 24 Mbit/s, killed at 60% | Nothing was kept | 1.04 | |
| `submit`, likewise, killed at 45% | 1.17 to 1.22 | | 1.05 |
| `model get`, 10 MB at 4 Mbit/s, with headers | 2.5 to 3 | 1.30, 1.40 | 1.13 |
| `submit`, likewise | | 1.13, 1.12 | |
| `model get` and `submit` at 2 Mbit/s | | | 1.62 and 1.56 |

A trace of the 1.40 showed 24 hedges. Most were silent transfers on a gateway's connection that waited for its turn, and the rule for
silence came before the excuse of [2341](2341-duplicates-on-a-slow-link.md). The rate also fell to zero between frames, so the link seemed idle.
Now the backlog also excuses silence, and a rate over 0.5 s counts too.

At 2 Mbit/s, hedges still fed themselves: a cancelled transfer's bytes cross the link, but count as no progress. Gateway frames of 16 KiB instead of 64 gave 1.47
and 1.15, and were dropped. Instead, behind a proxy or a gateway and below 25 MB/s, each hedge of a peer that does deliver doubles all deadlines, up to eightfold, and
32 completions undo one doubling. That gave 1.17 and 1.12. A slow liar can so cost eight times as long there. A silent peer doubles nothing.

Through a proxy of 0.7 Mbit/s, a model of 32 MB had not arrived after 720 s and 65 MB. It now takes 386 s and 34.6 MB, and release 0.3 took 461 s and 41 MB.
Links that slow without a proxy were not measured.

A window that takes a second whatever its size shrinks to one stripe. The cost on a fast link with a long round trip was not measured.

## The last transfers on an idle link

On stock hosts, one or two connections of an upload went unhedged for 4 s, because they were compared with the durations of the congested phase. Now, once under
15% are left and the rate is below 40% of its peak, one is late if it still needs longer than 0.7 s, the slack, and twice the tail's bytes at the peak rate.
In a unit test, that hedges at 4 to 5 s a transfer that would end at 7.5 s. It is **unproven on real links**.

## Smaller decisions

- A reset between a shard's last byte and its receipt repeated the shard. The client now first asks for the receipt without a body. A restarted upload with resets,
  on a starved core, sent 1.43, 1.92 and 2.56 times its payload before, and 1.37 to 1.47 in six runs after. About 1.3 were missing.
- A pull was excused while under half of the shards were stored. With 2+4 shards, the tolerated liars hold two thirds. The excuse now also ends at `data_shards`.
- An erasure deletes every uncertified masked upload of the member up to its round, also on a node without its database. Such a file may belong to a lost block,
  but its fingerprint cannot show that it is another update, and no later round can use it.
- A node does not read its partial file again before it signs. Each chunk is verified before its write, as for a shard in one request, and no restart keeps the file.
