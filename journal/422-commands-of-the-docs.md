# The commands of the docs before release 0.2

The commands ran on commit 33abd56, with loopback addresses and temporary paths. The integrations, the demo and the runbooks' tests ran after the
fix below.

| Pages | Run on |
| --- | --- |
| README | The quick start as written, with distilgpt2 in a new environment, and `fedvault demo --members 4` |
| Founding, configuration, command line, API, training, adapters, audit, governance, storage, operations, security | One consortium of 4 members, founded step by step, over 16 rounds. Two members and an auditor joined, and one member left. |
| Integrations, and the API's loop | Two callbacks, a `ClientApp` and the loop as the four members of one task; `examples/finetune`; `examples/tasks` with two tiny base models and 2 rounds, to stay within 6 GB |
| Changelog | The upgrade steps on a copy of the 0.1.0 fixture, one more round, and its three exports |

## What failed

| Finding | Fix |
| --- | --- |
| `--set parity_shards 1` had no `RISK` line although `member_cap` was 4, so one lost member could make later blobs unreadable. `doctor` warned only afterwards. | `propose` needs `--accept-risks` for a code that survives fewer lost members or regions under the same caps. Its test printed `DID NOT RAISE` before. One cluster test that lowers the code now passes that option. |
| The changelog and the adapters page prescribed `fedvault fingerprint` also for a model of 0.1, whose certified value is that of `b3sum` | Both pages say so |
| `task upload-model` lacked its arguments, and the runbooks' `found member` its home. By reading, so did `benchmarks.momentum`. | Added |
| By reading: `audit signatures` lists every task, but the runbook's `revoke` had no `--task`, and would withdraw a genuine update of `default` | The runbook names the option |
| Undefined: a proposal's *period*, the `task` of `ledger log`, a key's file name and directory mode, and a leaver's `peer_down` warnings | Added, and other sentences shortened |

The first fix is in the client. [The ledger's check](../src/fedvault/ledger/proposals/risks.py) guards against consequences that a proposal does not show,
whereas the approvers see and sign a new code. A new ledger rule could also invalidate stored version 2 blocks.

## Left as it is

- `--remove` of one of 3 aggregators, without `--add-aggregator`, can be proposed without a `RISK` line. Rounds then need both others, which costs
  only availability.
- `fedvault fingerprint` cannot know which release certified a file. A wrong choice gives a mismatch, never a false match.

No caveat beyond those of [336](336-inferring-the-parent-and-the-task.md), [337](337-checking-live-models.md),
[340](340-caveats-for-operators.md) and [342](342-swap-and-core-dumps.md) was found to cover for a wrong result, a loss or a leak under defaults.

## Skipped

The blocks for systemd and containers (the `jq` filters ran on log files), `make test`, the 40-member demo, `benchmarks.momentum`, and
`validator recover --absent`. `task upload-model` and `--dismiss-dispute` were correctly refused, because nothing needed them. The runbooks for a
dispute, a lost region and a stalled repair ran only in their tests, which read the commands from the pages.
