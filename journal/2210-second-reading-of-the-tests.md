# 2210. A second reading of the deleted and changed tests

A model that wrote none of these changes read the diff of `tests/` from e177f8dc to 729f6bb8, and the code behind each case. A deleted
test's case must be refused, impossible, or outside a contract that the manual states. A changed check must be as strict as before, and
take no rule from the product. The authors' lists are in [2070](2070-one-outbox-file.md) and [2150](2150-one-rule-for-optimizers.md).

## Not accepted

| Change | Why | Now |
| --- | --- | --- |
| `test_every_optimizer_of_a_library_is_accepted`, deleted as impossible | The new rule can refuse falsely too, and did: a lookup in schedulefree's `train` adds empty entries to `state`, which counted as state. | Restored for Flower, and the product is fixed (ca7b8589). |
| Four tests of replaced keys in `test_changed_approvers.py` ran only under version 3 | Under version 4 the validators alone still replace the keys of a member that does not train, and can then make it an aggregator. | They run under both versions, and pass (2da3d535). |
| 0a036d9e raised an outlier's limit from 2.2 to 2.7 medians in four cases | Only the tenfold fall needs it, as [2003](2003-bounds-that-liars-cannot-set.md) explains. | 2.2 in the other three (705b8f64). |
| The lying member's check of a masked model | It took the weights and clip factors from the manifest, so a liar that got correct members clipped would pass. | Equal weights, and no clipping (705b8f64). |
| The simulated download of a delta | It was allowed the transfer time of a whole model, which hid 0.24 s. | Half of that (705b8f64). |
| `test_resume_from_the_current_parent_submits_the_uninterrupted_update` | Its expected update now comes from the callback under test. | A second test compares with a plain `Trainer`, on rows in sequence (705b8f64). |
| Two of the three `test_retry_of_an_unreadable_update_...`, and `test_unsigned_pending_update_of_release_0_2_is_discarded` | The client still handles these cases, and nothing tested that. | Restored (f0b9ee83). |
| The near copy in `test_update_revoked_under_version_1_...`, and the tests of momentum | The manual's contract covered neither, and the README did not name the momentum's leak. | Both say so (2dfa2c8f). |
| The known issue `test_same_training_under_another_momentum_is_refused` | It passed after b5c59782, because its training was 1% of the momentum term. The leak remains for larger training. | It uses training of the term's size. |

Promises 4 and 6 no longer exempt a copied update in a masked task, but no test submitted one.
`test_copy_of_a_revoked_masked_update_reaches_no_model` does, and passes. Promise 10 had tests, but no row in `tests/README.md`.
Promises 1 to 9 keep their tests, and the history checker also runs them on masked rounds.

`test_promises_hold_in_masked_rounds_with_a_lying_member` failed now and then. The liar derived its seeds from its first decryption
secret, also after its own edit had rotated that key, so its generator raised an error. It now uses the round's key. Two earlier runs
took over 200 s and their errors were not kept; a liar that could no longer reach the required coverage is the likely cause.

## Accepted deletions

| Tests | Verdict |
| --- | --- |
| `test_optimizer_copies.py`: wrappers, master weights and hidden copies | Refused. Its 16 optimizers were run against the new code: through a `Trainer`, a Flower client that keeps them, and one that constructs them before the load. All 44 applicable runs were refused before any update was saved. |
| Its tests of the search, `test_step_hooks.py`, `test_flower_second_call.py`, and the other tests of a second call | Impossible. No source file walks the heap, disassembles code, wraps a hook or trains twice. |
| Step hooks that restore weights, and copies in global variables | Outside the contract of `docs/integrations.md`. torch has no public way to run first among an optimizer's hooks, so no exact check exists. |
| A Flower client with `allow_unchecked_model` that ignores its arrays | Outside that contract. Without the argument it is refused. |
| Layer-wise optimizers, and a model that is run through `forward` | Refused. |
| The state of wrapped optimizers | A `Trainer` rebuilds or refuses the wrapper. In Flower, each inner Adam is cleared at its own first step. |
| A mapping that was trained with another `lora_alpha` | Outside the contract of `docs/adapters.md`. |
| Comparisons that read an earlier update, and their locks | Impossible. The check reads only the home's sketches and the parent. |
| Near copies from two copies of a home, `test_simultaneous_uploads.py`, and the simulator's check of compared requests | Outside the contract of `docs/cli.md`. No validator sees a sketch. Version 3's rule keeps its unit tests. |
| The third `test_retry_of_an_unreadable_update_...`, and the other races within one home | Refused: the sketch that is added second loses. |
| A lost reservation, a kept update, and the lock file's owner | Replaced by tests of the outbox. |
| Four known issues of the ledger, and three cases of a fifth | Fixed. Each is now a passing test with the same scenario, for version 4's records. |
| `test_variances_stay_nonnegative` | Refused: a BatchNorm in `modules_to_save` has an integer tensor. A file from which that tensor was removed can found a task, whose variances can then round below zero. |

## Accepted changes

| Tests | Verdict |
| --- | --- |
| `tests/history` | Plaintext runs have the same checks and limits. Masked runs add checks, and recompute each model from the plaintext. |
| The oracles of 0a036d9e and 96e7099f | They follow `docs/masking.md`, and import nothing from the product. Without scales, the model's tolerance is the same or smaller. The rules' author changed them, so they show that the code matches the page, not that a rule is right. |
| `tests/adversary` | More message types, and the same requirements for plaintext. |
| `tests/simulation` | The same limits, with version 4 added. A repair now loses a node that has a shard. |
| `test_twins_fork_the_chain_only_if_the_quorum_is_too_small` | The product must still pass every partition. The planted bug must fork in some partition, where it had to fork in the first that failed. |
| `test_few_later_updates_are_proposed_at_once`, and the server's keepalive time | They follow decided changes: an update can wait up to 1 s for its block, and a server probes after 25 s instead of 5. |
| An outage, or crashes during uploads | They expect the round's first adapter, as `docs/cli.md` says. The checks of the quota and of evidence remain. |
| The other tests | Renamed fields and functions, version numbers, or a further approval that version 4 needs. |

**Accepted with a caveat.** caef9306 keeps the simulated holders of version 3, so `test_fault_costs.py` has the released workload. But its
limits of 1.05 and 1.5 for the standbys' read ratio hold only for some placements:

| Placement | 5 aggregators | 40 aggregators |
| --- | --- | --- |
| Version 3's, which the test uses | 1.039 | 1.44 |
| Version 4's | 1.084 | 1.62 |
| Two arbitrary ones | 1.078, 1.039 | 1.63, 1.52 |

**Really weaker,** by the decisions of 2070 and 2150: 0.3 refused a near copy from a second copy of a home, the same training under
another momentum, and a step hook that restores weights. The first two are known issues.

## Removed code

A script counted the lines of `src/` in each commit, without comments, docstrings and blank lines. A line that only moves, or changes its
indentation, counts in neither column.

| Commit | Removed | Added | Mechanism |
| --- | --- | --- | --- |
| aed82dfb | 5 | 0 | The search of the heap for a mapping's model |
| bfb349b3 | 868 | 381 | The searches for copies of the weights, and the second call |
| 98684935 | 662 | 540 | The files of a pending update, and the comparisons that read updates |
| c88ed3ff | 52 | 1 | The validators' registration of uploads |
| 43caee43 | 91 | 28 | The integrations' pending updates |
| **Total** | **1,678** | **950** | |

That is short of the goal of 2,000 lines. 0a036d9e removed 103 more and added 56, in code that no release had. Over all commits up to
729f6bb8, 2,431 of the release's lines were removed or rewritten, and 7,417 are new, so the source grew by 4,986 lines of code.

## Later changes

Another model, which did not write it, read the change of `test_twins_fork_the_chain_only_if_the_quorum_is_too_small`. It is as strict: the
correct quorum must still fail in no partition, and the planted one must still fork in one.
