# Founding without a dealer

## Problem
A genesis holds every organization's public keys and two group secrets wrapped to their readers. Nobody may see another's
private key, and nobody is trusted to assemble the file honestly.

## Decisions
- **The local cluster runs the same steps.** `create_cluster` calls the functions behind `fedvault found`, once for each
  organization. That costs 2.1-4.3 s for 40 members on 2 cores, and means that every cluster test also tests founding.
- **Every signing key signs the whole public file.** A signature of only its own public key could be copied beside another
  address. X25519 keys cannot sign. Copying a competitor's is refused because keys must be unique, and that check requires
  canonical encodings: X25519 ignores the top bit, so one key would otherwise have two spellings.
- **An auditor generates the group secrets.** The assembler would be simpler (one step fewer), but it may be a competitor,
  and would learn the `updates` secret. A distributed key generation gains nothing: each reader gets the whole secret anyway.
- **Every member signs, not a quorum.** Only a member can tell that its own entry is unchanged. The alternative, letting
  each member verify all public files, still would not show who made them. What shows that is comparing the consortium id
  after `found install`, which refuses a genesis without the home's own keys.
- **`found install` creates the first vote log, once per home.** A `serve --first-start` flag was rejected: it would stay in
  a unit file, and a validator that lost its disk would then vote as if it never had. The genesis is written before the log,
  so a crash in between leaves a validator that recovers from its peers, which is safe.
- **Names have a small alphabet**, and are unique without regard to letter case, also against derived process names (a
  member called `north-validator`). They become directory names and arguments. Regions are free text, but two that differ
  only in case are refused: they would count as two failure domains.

## The choice of code
The first rule was "the largest `data_shards` that leaves enough slots". It says nothing about when to give up the region
cap, so the goals became an ordered list (docs/configuration.md). With two regions, the options were 10+4 with a relaxed cap
(1.4x, a region loss destroys data) and 4+4 with the cap (2x, survives it). Safety won; `data_shards = 10` selects the other.

The fewest failures that stall writes come from a dynamic program over members and regions. It agrees with an exhaustive
search that uses the real placement function on 25 random consortia. The fullest node's growth is sampled from 2,000
placements, because the region cap makes the shares uneven.

## Wrong guesses
- `check_config` first counted only active nodes as slots. Governance runs it on every change, so losing nodes would have
  blocked the changes that fix the loss, and even disabling a stolen key. It counts nodes in any state.
- Staging a directory beside its destination and renaming it cannot work for a mount point, and replaces a shell's working
  directory. An existing empty directory is now filled in place, with its marker file last.
