# Faults through public names

## Problem

A design review found that faulty servers and policy tests patched private names, or a module's `time`. The next rename showed the
cost: `Repairer._turns` became `_election`, and the fixture of the repairer's tests still used the old name. An assignment such as
`Publisher._certify = ...` is worse, because it still succeeds after a rename, and then has no effect.

## Options

| Option | Verdict |
| --- | --- |
| Hooks for faults in the product | Rejected, as in [74](74-faulty-parties.md): faulty code would ship |
| Remove the underscore of every patched name | Rejected: the tests would depend on the same internals |
| **Wrap what crosses a public boundary** | Chosen |

A lying validator wraps `Server.handler` and `Replica.handle_events`. A behavior that needs a server's ledger, key or workers takes
them from the arguments of a constructor. Five policies take their clock as a parameter. The repairer's tests get their jobs from
`run_pass`, so they now also cover its decision that a blob is due.

A few names became public because they are parts of an interface, such as `Replica.block_tree`, `Repairer.election` and
`write_public_file`.

## Are the tests as strict?

We applied nine mutations to the source, one at a time: six in the repairer, two in the transport and one in the replica.
The rewritten tests caught eight. The ninth stopped counting incomplete messages. Its test now stalled a relay in mid-message,
and passed after 10.7 s, presumably because TCP's user timeout of 10 s closed one connection. The relay now discards the rest of the
message instead, and with the mutation no connection closes.

## What remains

Planted bugs mutate the source, so they may name private code; `mock.patch.object` fails if the name is gone. `test_seams.py` lists
the few files that read a private name. It matches names and not types, so it misses a name that is computed at run time.
