# A shorter manual

## Problem

The README and `docs/` had 43,800 words by `wc -w`, against a goal of 25,000. Each feature had been documented under a
rule not to lengthen its page, and that produced tables of fragments and sentences with three facts each. A newcomer met
"slice", "parent" and "generation" before any definition.

## Options

| Option | Verdict |
| --- | --- |
| Tighten the sentences further | Rejected: that had caused the problem |
| Move whole pages into the journal | Rejected: entries are not updated, so the rules of consensus would go stale there |
| Keep what a user acts on, and put each other fact beside the code that it describes | Chosen |

## Where the facts went

| From | Words before | To |
| --- | --- | --- |
| `consensus.md` | 1,867 | The docstrings of `consensus/`, and two paragraphs of `architecture.md`. Its timing table repeated `settings.py` |
| `simulation.md` | 2,166 | What is simulated: each `simulation.py`. The lists of behaviors and planted bugs repeated their modules |
| `limits.md` | 3,081 | The page keeps the limits that a user can meet. Internal buffers are described beside their constants |
| `storage.md` | 3,025 | Repair, pacing, parity checks and collection: the docstrings of `services/storage/`, `transfers/pacing.py` and `shards/parity_terms.py` |
| `promises.md` | 3,033 | The map from promises to tests, and the known failures of other systems: `tests/README.md`, which a test still checks |
| `performance.md` | 1,900 | Goals and single runs: [311](311-goals-and-single-runs.md) |
| Tables of options | | `--help` |

`formats.md` and `arithmetic.md` are a specification and kept their content, so they are now a third of the manual. It
has 22,400 words; `tests/README.md` has another 1,400.

## What went wrong

The first draft had 22,200 words, but dropped the fields of `--json` output, on the claim that they equal the Python
attributes. That is false for lists and reports, and scripts depend on them, so they returned, checked against a running
cluster.

Mechanisms in the manual had already gone stale within hours: it gave an aggregator 2 threads after it had got 4 worker
processes, and a node 3 concurrent repairs instead of 6. One link pointed to a section that nobody had written.
`tests/unit/test_links.py` now checks every link and anchor, and the section titles that error messages name.
