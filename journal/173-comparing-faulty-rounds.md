# Comparing a faulty round with a healthy one

## Problem

A fault may add 2 s to a round, but close-to-model time also depends on the round's arrivals, which the round number seeds. And a
member that fails before its update is saved makes the round wait for its deadline, which measures the deadline and not the fault.

## Choices in `benchmarks/round_cases.py`

| Choice | Reason | Rejected |
| --- | --- | --- |
| All rounds of a repeat have the same arrival times | A difference is then the case's | Many rounds with different draws: each takes over 30 s |
| The members that a fault hits take the earliest arrivals, also in the healthy round | The model has the same inputs, the round closes early, and the usual check applies | A short deadline: the inputs and the load would differ from the healthy round's |
| A fault starts when 3/4, or all, of the updates are in the ledger | It hits the same phase in a burst and on any network | A fixed time after the start |
| The fault lasts until every other member holds the model | No figure gains from an early recovery | A fixed duration |
| A killed host's client is only paused | It moves no bytes either way, and its copy of the model is checked afterwards | |
| An untimed burst precedes the first round and follows each fault | New or restarted processes would make the next round a cold one | |
| `start` restarts every server and member | It can be repeated, with realistic traffic | Round 1, which has no history to audit. A restart does keep the page cache. |

A killed process resets its connections, and a paused one still acknowledges packets. Only `cut-region` is silent, as a machine
without power is. The script was checked on 12 members with small updates on a shared machine, so this entry has no figures.
