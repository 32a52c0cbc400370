# 356. Review of consensus, the network and the submission

This continues [330](330-review-of-the-round-with-lying-members.md), by a model that had written none of the code. It found one way to halt
rounds, which [355](355-sharing-the-event-loop.md) fixes, and no loss, leak or false evidence. A second pass, over that fix, found the large
envelopes of 355. A third found only what 355 lists as remaining. Nobody else has reviewed the fix.

## Wrong guesses

All were refuted only by reading.

- **A request makes validators discard their databases.** `find_height` reports corruption for an index that no block holds, but each caller checks the index first.
- **A body with the right root and a wrong count crashes `execute_chain`.** Leaves and inner nodes have different tags, so the root fixes the count.
- **A liar makes a validator discard its vote log.** That needs its signature above the floor, and every such vote is durable before it is sent.
- **A liar's refused copy of a record fails the sender's call,** because waiters share a digest. A local entry is returned before the quota
  check, and in the remaining race the error is `unavailable`.
- **A stale head makes a trainer encrypt for a former reader.** A round's key changes only while the round awaits it, and then the client waits.
- **A forged reply lowers a read barrier.** The client adopts the highest reply that verifies.
- **f validators refuse a reservation, or cause evidence.** A refusal needs f + 1, and only the member's own keys can reserve.
- **One member's nodes fail an upload.** Five refusals end an attempt, also from one member, but the client retries with those nodes last.
- **A wrong body for a stored shard replaces it.** The node writes nothing then, and otherwise verifies first.

## Second reading of two commits

- **e35f5bc** ([341](341-second-empty-vote-log.md)) holds. The restart record is submitted one call after the log's first write, so a crash cannot
  discard a valid log. The check precedes enabling and follows each commit.
- **7c212e9** ([315](315-concurrent-restorations.md)) holds. A job's cost is fixed when it starts. A restoration that waits for a declaration can
  become a move, so up to 60 moves can run once, where 6 are intended. That costs memory for a moment, and I left it.

## Left

These come from reading.

- A validator refuses a key that its own head lacks. So f liars and one correct validator that has not yet committed a client's new key can give
  that client a false `unauthorized`, until the validator catches up. No data is affected.
- The bootstrap stays with a source while it sends a block every 5 s. A liar can so slow a validator that knows no correct peer's current key.

## Coverage

Read: `simplex`, `replica`, `restart`, `voter`, `sync`, `block_tree` and the proofs and chain below them; `services.validator` except `node_check`;
`network` except `tls`, `proxy`, `resolver` and `sockets`; the submission, `shard_writer`, `certification`, `ledger_client` and `uploads`.
Floods ran against validators only, with 1 liar of 4 and 3 of 10.
