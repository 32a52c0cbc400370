# Two versions of the rules in one ledger

## The problem

The fixes change what the ledger accepts, and 0.1's chains must still execute: a validator with an empty disk, a storage node
and an auditor all start from the genesis and check each state digest.

## Options

| Option | Cost |
| --- | --- |
| A frozen copy of `formats` and `ledger` | About 3,000 lines twice, and two types of block, state and config in every reader |
| A snapshot at the upgrade, with earlier blocks only hashed | Old bundles would no longer be checked against the rules, and a new storage node could not derive its assignments |
| One set of types, and a second rule table that names only what differs | Chosen. It began with 147 lines in `ledger/v1` |

`Config.version` selects the table. It is in the config, not the state, because a round's config then also says which version
the round ran under. Version 1 keeps its signature and state checks, and loses its rate limits: those protected disks, and a
committed block has already used the disk.

The upgrade record has no signature. Only 0.2 can decode it, so its commit proves that a quorum runs 0.2. Until then a validator
votes for no block with another record, except restart records; otherwise a lying leader could use version 1's holes between
the start and the upgrade. A block that 0.1 notarized before the stop still commits.

Round 0 cannot end without model 0, so there the upgrade replaces the round's config instead of ending the round.

## A wrong guess

I assumed that `omit_defaults` drops the trailing default fields of an array-like msgspec struct, so that stored types could
grow. With msgspec 0.23.0 it does not: `A(1)` with two defaulted fields encodes as `93 01 00 c0`. A changed record is
therefore a new type with a new tag. Maps do omit defaults, so the config can grow.

## Tests

The release's fixture has 4 members and few kinds of record. Two more files, written by a4e2dce, are in `tests/compatibility/chains`:

- A chain with every kind of record, and with things that version 2 refuses. It includes a member that swaps two of its decryption
  keys, the one case in which comparing readers by name instead of by key gives another state.
- A cluster that was killed with two updates saved in an open round, after a liar had split the `models` secret. Under 0.1 its
  members cannot read model 2. Readers now try every secret of a version 1 public key, so the upgrade also recovers that model.

## Budgets

0.1 limited records per round: 32 edits and 128 node states, each of which stores a config. That permits 160 x 144 configs a
day, about 1 GB. An honest member needs the burst and not the rate, so each limit is now a token bucket with the old burst and a
refill of one a round. The ledger has no clock, and one member cannot make rounds faster. Without history a bucket looks full,
so replicas and bundles accept whatever validators did.

An exhausted limit used to be a retryable error, on which the command waited for its whole timeout and never named the cause.
It is now a refusal that names the round of the next refill.
