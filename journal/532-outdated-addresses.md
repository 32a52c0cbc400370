# Outdated addresses

## Problem

A server trusted the addresses in its own copy of the ledger before it had caught up.

- After a mistyped `set-address`, a validator exited because it could not listen. After the correction, each of 3 starts failed on the old
  address. The storage node and the aggregator each had their own remedy ([160](160-one-service-lifecycle.md)), and the validator had none.
- A validator that was down while all others moved stayed `recovering`, and logged nothing. The documented remedy, a copy of `cache/head`,
  reached only the clients.

## The own address

| Option | Result |
| --- | --- |
| Run without a listener until the replica has caught up | A validator receives its peers' replies on its listener, and a port that is really in use would never be reported |
| Ask a quorum before every start, as the aggregator did | After a full stop, no validator could start |
| After a failure to listen, ask the validators for the current address | Chosen, once for all three roles |

One validator's head suffices if no quorum answers in 5 s, because the quorum may need this very server. A liar can then only name an address
that the member once had, and the next start tries again.

An address that names no single host, or that looks numeric and is no valid IP address, is refused when it is typed. That is no ledger
rule: old blocks must replay, and a liar can name any unreachable host anyway. A name that does not resolve is still accepted, because
the machine with the admin key may be behind a proxy, and the mistake can now be corrected. At first that was silent, so a typing error showed only as a
server that was down. The governance commands now print a warning.

## The others' addresses

A validator could learn them from incoming connections, but a node, an aggregator and a client get none. An option of `serve` would not
reach the Python API. So one variable, `FEDVAULT_BOOTSTRAP_ADDRESS`, serves every role, and servers also read the addresses in the
home's `cache/head`. Both are only hints, which are asked while a known validator is unreachable. Adopting the home's head itself would
have made a server depend on a file that no server writes.
