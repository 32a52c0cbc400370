# Waits that left a blob degraded

Found by reading the repairer after one test took 52 s twice (journal/74). Each has a test in
`tests/unit/storage/test_repairer.py` that fails on the earlier code. None is shown to be the cause of those 52 s.

| Fault | Delay | Fix |
| --- | --- | --- |
| A turn that ended while the job waited for a slot counted as "no node can take it" | 600 s | No backoff |
| The backoff grew with the outage, and continued after it | Up to 600 s | At most 30 s. A failure that lasts now costs more reads |
| The start of a failure was kept after the queue had emptied | 600 s at the next failure | An empty queue resets it |
| The sleep after a scan was 20 times its wall time, including any pause of the process | Unbounded | CPU time |
| A new config did not end that sleep | 20 scans | It does |

The 199 s for 10,000 small blobs (journal/71) is the pacer: under round traffic, each step of a repair waits at least 0.1 s.
It is unchanged, because the cost of a shorter wait to small rounds was not measured.
