# A verifier of version 2, from the docs

## The problem

`docs/formats.md` claims that the docs suffice to verify a bundle. The independent verifier knew only version 1 fingerprints, so
the claim was untested for slices, committees, decisions and roles. A model that had read nothing under `src/` extended it from
`formats.md`, `arithmetic.md`, `adapters.md` and `audit.md`. It had also read the tests' record builders and `test_partitions.py`,
which contain neither the slicing nor the ring.

## Results

At the first run, it reproduced models of 1, 3, 60 and 119 slices, across an upgrade and a rollback. Its committees equalled those
of `plan_partitions` for 60 seeded configs with four sets of absent aggregators each. No statement in the docs was wrong. These were missing:

| Gap | The verifier's guess | The source |
| --- | --- | --- |
| Whether `aggregators` is filled in with `members_aggregate` | Yes | Yes |
| Which digest a `DecisionLink` has | Not needed | `2/decision` |
| Why model 0 has version 2 after an upgrade in round 0, when a round keeps the config in which it opened | The version at the `model` record | The upgrade replaces round 0's config |
| How to learn of an executed `revoke_update` without counting approvals | From the retractions | Tested; a version 1 state has none |
| One bundle for each round does not give the config in force, which selects the signers and can change within a round | See below | |

## Governance within a bundle

Release 0.1's own bundle had never been given to this verifier. It printed `wrong model fingerprint` for the correct round 3: a
proposal had raised the total weight from 4 to 6, and it used the first round's throughout. Its docstring said so, but the
message accused the aggregators.

| Option | Verdict |
| --- | --- |
| Execute proposals and edits | The docs would have to specify 21 types of change, with thresholds and expiry |
| Put every config into the bundle | A new file format, and a verifier would need each block's state to authenticate them |
| After a record that may change the config, report on stderr what is not checked | Chosen |

So any member's edit stops this verifier's check of the aggregators' signatures for the rest of that bundle. The model of the
round is still reproduced, and `fedvault audit verify` checks everything.

## Tests that nearly showed nothing

The total weight cancels in the mean, except for rounding. The test of roles therefore gives a non-trainer and a suspended member
the weight 2^40. It fails if the verifier counts either.

`build_unchecked_block` does not skip the checks of aggregators' signatures, and an export executes the rules. So the forged
bundles replace a record after the export, and sign the changed headers again.
