# 631. Commands without connections

`submit` and `model get` should take at most 1.5 s more than a long-lived `Client`. `benchmarks/cold_commands.py` alternates both for the last of 8
members, with 60 MB on the `stock` network. Everything ran on 4 cores of a heavily loaded machine, so only the differences are indicative.

| Seconds in three rounds | `submit` | `model get --wait` | `model get` |
| --- | --- | --- | --- |
| Before: command | 2.00, 2.57, 2.18 | 3.01, 2.68, 2.76 | 1.54, 1.29, 1.54 |
| Before: `Client` | 1.17, 1.28, 1.72 | 2.11, 1.93, 2.38 | 0.63, 0.63, 0.56 |
| After: command | 2.32, 2.18, 2.19 | 2.75, 2.08, 2.39 | 1.72, 1.73, 2.03 |
| After: `Client` | 1.69, 1.41, 1.39 | 2.04, 2.21, 2.12 | 0.83, 0.96, 1.26 |

The largest difference was 1.3 s before and 0.9 s after. Between the two, a command began to open the data connections of a model's sources while it
waits, those of its holders while it reads the hash table, and those of an upload while it encodes ([671](671-the-cost-of-an-upload.md)). The load hides
what each gains. Imports take 0.28 s, of which numpy has the largest part with 0.05 s, so they were left alone.

A certified model still comes from its holders. Relays keep the newest one, but lose it in a restart, and each refusal would cost a command three round trips.

**A command prepares no later operation.** `model get --next` mapped the buffers of a submission if it had to wait, and needed 746 MB for a model of 200 MB.
It now needs 310 MB, against 287 MB for `--round`.
