# 1690. Checks after the fixes of entries 1500 to 1685

The last source change is in d165b5c. Only the fixes of 1607 and 1608 follow ffae94a.

## History runs

All have `--deadline-seconds 4 --phase-seconds 180 --seconds 180 --second-task --audit-watch`. Each ran once, on a machine that other tests were loading.

| Code | Seed | Members, lying | Options | Cores | Result |
| --- | --- | --- | --- | --- | --- |
| ffae94a | 94040 | 40, 4 | 30 kB in bursts every 30 s, power loss | 14 | Passed in 2,349 s |
| d165b5c | 94071 | 7, 1 | Lifecycle, with full disks | 8 | Passed in 525 s |
| d165b5c | 94072 | 7, 1 | Members aggregate, erasure, power loss | 8 | Passed in 341 s |

## An independent record

A model that wrote none of the code recorded 61,616 requests at ffae94a, in six runs of 8 or 9 members with 90 fault episodes and 234 proposals. Its checker had caught 24 of 24 planted violations.
All 6,101 updates read back, and 896 models were recomputed. It found only [1609](1609-a-revocation-after-a-round-without-a-close.md). It had no lying server, power loss, upgrade, recovery or integration.

## Slow bursts on one machine

In the [comparison with 0.2](2004-bursts-on-one-machine.md#release-03-against-release-02), one burst of d165b5c took 46.9 s. So 12 further bursts of it alternated with 12 of 61fff11.
The slowest took 14.7 and 12.0 s against 47.9 and 25.7, and the medians were 6.0 and 8.2. So these fixes did not bring them. The time passes before the updates are saved, and the kernel reported
that all tasks waited for I/O during 9 to 25% of a run's last minute. The disk is therefore a likely cause, but that was not shown. None of six bursts of 0.2 took over 7.9 s.

## Gaps in the tests

A second reader accepted the exemption of the epoch queries from `test_comparison_with_another_task_opens_no_further_connection_pool`, after a mutation. No test fails without the reuse of a
connection or the doubled timeout of 1671, without the height in a node's own probe of 1504, or without `--keep-directory-symlink` in 1606.
