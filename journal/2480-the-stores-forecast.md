# 2480: The store's forecast

## Problem

A full store stops all training, and disks take weeks to buy. The only warning was a member's own node at 10% free,
which is also when its repair reserve makes it refuse updates.

## The room

Placement ignores free space, and the store is full once the nodes with room cannot hold one blob within the caps. The
table compares two estimates with the bytes that the real placement functions stored before a blob did not fit
(`tests/unit/client/test_storage_forecast.py`, one seed, sizes drawn for each node).

| Layout | Sum of the nodes' room: equal, 3 sizes, 2 sizes 15 times apart | `compute_store_room` |
| --- | --- | --- |
| 4 members, 8+4 | 1.02, 1.71, 8.97 | 1.02, 1.04, 0.92 |
| 20 members, 6+4 | 1.01, 1.06, 1.08 | 1.01, 0.93, 0.83 |
| 2 regions, 4+4 | 1.01, 1.97, 1.42 | 1.01, 0.97, 1.00 |
| 1 to 8 nodes a member, 3+2 | 1.60, 2.75, 1.47 | 1.01, 1.11, 1.03 |

So the estimate fills the nodes continuously, under the caps. I expected it never to be over 3% too high, and that
was wrong: it is 11% with unequal node counts. The likely cause is that it treats a member's load as linear up to its
cap, and ignores that surplus nodes rank last. I did not sample the real placement in the product, because that needs
thousands of selections for each observation.

In real clusters that held 7 and 12 rounds, the forecasts from round 2 on named round 8 (real: 8), and 12, at last 13 (real: 13).

Nodes on one filesystem each report its whole free space, and that is the default layout of `serve all`. So a node
reports a `disk_id`, which is compared only within its member, where a lie harms nobody else's figure.

## Liars

- Trusting the claims lets one member hide a full store.
- Dropping the f largest members is safe. But with 4 members and one small disk it warns for good, and one liar that
  claims almost no room does the same.
- Chosen: no member counts for more than the (f + 1)-th largest. A liar that is really full still counts as a typical
  member, so with equal disks the store can fill after two thirds of the forecast. With unequal disks it can be sooner.

## The growth

Differences of the nodes' `used_bytes` would be claims too, and need a history in the monitor, which `storage status` lacks. A new
query gives each round's bytes and close time from the ledger. A round's duration is the lower of the mean and the median,
so a pause does not postpone the forecast. A consortium that trains in bursts gets too early a time, but the right round.

Any trial with rounds of a second would fill a disk within four weeks. So the warning looks ahead at most 100 times as
long as the rounds have run. With 10-minute rounds, it has its whole range from round 42.
