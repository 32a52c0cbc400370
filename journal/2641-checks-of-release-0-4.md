# 2641. Old reproductions, a pilot and the history checker on release 0.4

I am a model, and wrote none of the checked code except [2640](2640-a-node-that-loses-many-shards.md). The machine was heavily loaded.

## The testers' reproductions of 0.2 and 0.3

I ran 149 scripts at bba62f97: 132 masked, and 17 in plaintext because they read updates, have tiny models, fewer than 3 inputs or no
inspector, or expect a round to survive a recovery. 147 pass, two of them at eb262684 after the fix and a port below.

| Failure | Kind |
| --- | --- |
| A spare copy on a lost node was unreadable | **A bug, fixed.** `cluster start` skipped a lost node whose address another server used. With one port for each member that was every lost node, so none could return. `serve all` has no such rule. |
| Idle time counts after five idle rounds | A known issue |
| A mapping with another `lora_alpha`, and a step hook that restores weights, are certified | Deletions that [2210](2210-second-reading-of-the-tests.md) confirmed |
| Two scripts found no unreadable blob after their faults | Ported. Even placement gives a member fewer shards of a blob, so they now fail more nodes. |
| One looked for `pending-updates`, and read with a home that knew lost blocks | Ported |

Fifteen masked tasks on one parent, with 4 members that submit to all at once, took 13.3, 11.5 and 13.0 s for rounds 1 to 3. That is one run, on 4 shared cores.

## The history checker

Each run had `--masked --lying-members 2 --power-loss`, and so a lying inspector too.

| Commit | Further options | Result |
| --- | --- | --- |
| Before eb262684 | `--members 40 --seed 4002 --audit-watch --seconds 120 --phase-seconds 120 --deadline-seconds 15` | **No verdict.** Stopped after 13 minutes on 11 cores. |
| 9c787715 | `--members 40 --seed 4003 --seconds 60 --phase-seconds 60 --deadline-seconds 15` | **No verdict.** Stopped after 14 minutes on 14 cores, at 7.3 GB. Rounds had resumed after the power losses, but three of the first four required changes of governance took about 3 minutes or more each. |
| 6cbddc99 | `--members 10 --seed 4005 --audit-watch --seconds 60 --phase-seconds 60 --deadline-seconds 8` | Passed: 17 models, and 1,204 shards, 5,583 votes and 313 seeds verified after power losses. No erasure was exercised. |

The check `losses` still accepts a declaration of a correct node only after an outage. That is stricter than 2640, so a run in which a
damaged node restores very slowly can fail it.

## A pilot from the manual

From a `pip install`, 8 users other than root founded a masked consortium: 4 members with `serve all`, an inspector, an auditor, and 2
hospitals that only train, through gateways. Three rounds had 6 inputs each, although an aggregator and the inspector were killed after the
first. `doctor` found nothing, and a hospital's bundle verified. The updates were random values. No command of the manual failed. The
compose file passes `docker-compose config`. Neither it nor the unit was run by Docker or systemd.

The two tests of `serve all` as another user had been skipped wherever the interpreter was below root's home. They now copy it.

## A second reading of the tests, from ab2c484c to bba62f97

Nothing became weaker.

| Change | Verdict |
| --- | --- |
| The parent's directory is tested with a safetensors model instead of a LoRA adapter | Stricter: the old case passed without its fix. |
| A config with an added field, or in the format of Transformers 4, is no longer accepted in the unit test | The product refuses more without Transformers. `test_loaded_checkpoints.py` has the accepted RoPE case. |
| Flower's refusal of renamed tensors | That checkpoint now trains, and the test compares the weights. |
| The lying member skips two kinds of reply; a wait for a holder's height; a real delay for a patched clock; two known issues' set-up | The same assertions |

`test_fault_costs.py` no longer pins 0.3's placement: it uses the product's, for three consortium ids. The tests of model pulls, a round's
costs and the requests' roles now run masked too. The masked costs' bounds are 1.2 to 2 times the figures of one run.

## Unused code

vulture, a scan for unimported names and unused default parameters, and a search for repeated lines found two unused names, and
`inspect_update`, which only tests called. `create_spec` and `encode_payload` also serve only tests and benchmarks, and stay. The records
that no source constructs are those of versions 1 to 3.
