# Finding a poisoned update

Revises [63](63-ledger-audit-and-impact.md).

The runbook began with the round and the member known. In a trial of release 0.2, the poisoned update had the clip factor 1, and its only sign was a norm of
1.19 against about 0.7.

## Memory

Cosines between 40 updates need all 2.4 GB at once, or a second read against their sum. Instead, each update is reduced to 32,768 sums with random signs, whose seed is
the round's model fingerprint. With 131,072, no count below moved by more than one trial in any development run. For 40 updates of 60 MB, all processes together peaked at
503 MB with one worker and 1,121 MB with eight, and a replay at 1,114 MB (proportional set size, one run each).

## Trials

`benchmarks.poison_training` trains rank 4 adapters of distilgpt2, with about 6 AdamW steps of 4 x 24 tokens in a round. In *notes*, members have the example's synthetic notes,
by department. In *topics*, each has another file of Debian's `fortunes`. In an *unequal* run, they take 2 to 19 steps. A trial replaces one honest update, and ranks all
rounds of the run. Later rounds still follow the honest mean, so the trials do not show how a poisoned model changes them.

Four runs served for development: notes with 4 and 8 members, topics with 8, and the first five rounds of unequal notes with 8. They have 192 honest inputs and 27 trials
of each poison.

| Score | False alarms | Loss maximized | Shuffled text | Backdoor in every example |
| --- | --- | --- | --- | --- |
| Norm only | 0 | 3 | 6 | 10 |
| Agreement only | 1 | 25 | 17 | 17 |
| **Both, at least 4** | 1 | 27 | 26 | 27 |
| Both, at least 3 | 3 | 27 | 27 | 27 |
| Both, with no minimum for a round's spread | 13 | 27 | 27 | 27 |

Agreement alone was the expected answer, and fails on topics. There, shuffled text agrees with the others as well as honest text does (0.36 against 0.27 to 0.39 in the
first round). But it is 1.2 to 1.3 times as long, and honest norms are within 5% of their median.

Those rows divided each norm ratio by its sender's median ratio. That gained 3 trials in 81, and would hide a member that poisons every round, so it was removed. Then the
last three rounds of the unequal run had one hit in nine trials: honest agreements had fallen to between -0.01 and 0.34, and the others' norms say little about a large member's. Its
*own previous* norm says more. Adding that growth raised the three counts of that run from 5, 4 and 4 of 8 to 8, 7 and 5, with no further false alarm.

## Other runs

No constant was changed after the first evaluation. The first five runs below had been scored once before the growth was added, and the last two were trained afterwards.
Each cell has the trials in which the poisoned update was a suspect, and in parentheses the same after rescaling it to its sender's honest norm.

| Run (seed) | False alarms | Trials | Loss maximized | Shuffled | Backdoor in all | Backdoor in a quarter | Noise |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Notes, 12 members (1) | 0 of 96 | 8 | 8 (8) | 8 (7) | 8 (7) | 0 (0) | 8 (7) |
| Notes, 40 (3) | 0 of 120 | 3 | 3 (3) | 3 (3) | 3 (3) | 0 (0) | 3 (3) |
| Topics, 12 (1) | 1 of 96 | 8 | 6 (6) | 7 (0) | 8 (0) | 0 (0) | 3 (3) |
| Topics, 4 (2) | 0 of 24 | 6 | 4 (4) | 3 (0) | 6 (0) | 0 (0) | 2 (2) |
| Topics, 8 unequal (4) | 0 of 64 | 8 | 6 (4) | 5 (0) | 5 (0) | 1 (0) | 3 (0) |
| Notes, 8 unequal (5) | 1 of 64 | 8 | 8 (5) | 7 (6) | 7 (5) | 0 (0) | 6 (6) |
| Topics, 8 unequal (6) | 0 of 64 | 8 | 5 (3) | 4 (0) | 4 (0) | 0 (0) | 3 (0) |

So the command finds crude poison, and misses a diluted backdoor. Among unrelated data, it also misses a rescaled update unless that opposes the others. Honest agreement
falls as training converges, and no run had more than 8 rounds. The command therefore ranks and changes nothing, and its output says what a score cannot show.

## The whole incident

`tests/integrations/test_incident.py` poisons, finishes, releases, finds and withdraws a model, and reads the release in every way. It found one wrong answer. A finished task's
rollback replaces its final model without a new round, so `--at` returned the restored model, without a warning, for a time at which the poisoned one was in force. Such a
time is now refused, as it is before a running task's rollback.
