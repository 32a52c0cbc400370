# One scaled update among 10 members

At 4 members, the default rule absorbed a scale of 100 but stalled under -100 ([42](42-scaled-update.md)). Was that an
effect of the small consortium?

`python examples/finetune/run.py --members 10 --rounds 2 --update-scale SCALE`, one run for each row, with the same seeds.
Each department now has two or three members, so the bad member is no longer the only source of its notes. Longer runs did
not fit the time available on a loaded machine.

| Scale | Model 0 | Model 1 | Model 2 | Against the honest run |
| --- | --- | --- | --- | --- |
| 1 | 4.4709 | 2.4445 | 1.4891 | |
| 100 | 4.4709 | 2.3620 | 1.4903 | -3.4%, +0.1% |
| -100 | 4.4709 | 3.0779 | 1.8380 | +25.9%, +23.4% |

Only partly. The clipped update is twice the median norm, so a negated one leaves (9 - 2) / 10 of the honest step, and the
loss fell by 1.39 in round 1 against 2.03: a ratio of 0.69. Training continues, but misses the 5% target in both rounds.
The same reasoning gives 37/40 at 40 members, which was not measured. `docs/arithmetic.md` states the limit.

`tests/integrations/test_poisoned_update.py` follows the runbook with real training: the update is clipped, `audit impact`
lists its descendants, one proposal revokes, suspends and rolls back, and the next model has a lower loss than both the
restored and the poisoned one.
