# 2544. Slow machines resign

## Problem

Three of 40 hosts ran at half speed, with 90% of their CPUs busy. Their members were the last to save: after 111 s against a median of 73 in the large consortium, and after 6.9 s against 3.0
in a jumbo burst. Their aggregators then read for 20 s more. Nobody else can do a member's upload, but others can do two thirds of its host's traffic: its reads, and its nodes' replies.

| Largest lags behind the median machine, for 0.5 s, in updates | |
| --- | --- |
| Four jumbo bursts of 40 | 31, 22, 21, 17; 27, 20, 20, 19; 32, 30, 29, 26; 33, 29, 23, 18 |
| Three stock bursts of 40 | 28, 28, 27, 18; 30, 23, 21, 18; 19, 18, 18, 18 |
| Two bursts of 100 | 54, 46, 45, 31; 73, 61, 39, 35 |
| Eight rounds with spread arrivals | At most 4 |

The same two hosts were among the first four of each jumbo and large burst.

## Choice

A machine resigns if its count has grown by at most half of its median neighbor's, and it lacks half of the trainers' updates, or a quarter with long takeovers. It tells every aggregator.
For that round and the next four, it is the last standby of its committees. So the first standby is active from the start, and the second takes over the first one's role. Readers ask its member's
nodes only in place of others.

With spread arrivals no machine lags, but two slow hosts shared a committee, computed for 0.3 to 0.4 s instead of 0.05, and delayed two of three jumbo attestations by 0.2 s. So a machine also resigns if
its first partition takes 0.25 s, and twice as long as half of its neighbors'. Applied to the logs, that selects those two hosts, and 5 hosts in 14 stock rounds. A limit of 0.2 s would select 11.
Both rules need 16 trainers.

| Question | Answer |
| --- | --- |
| What does a liar gain? | It reports only its own resignation, which is no worse than being down. Two false counts move no median of five or more. |
| What if two others of a committee fail? | The resigned machine reads after the timeouts. No machine resigns from a committee that would have fewer than three others. |
| How does it return? | By time. One round in five is as slow as before, and shows whether the machine still is. A longer term would accumulate those that lagged by chance, one or two in each stock burst. |
| Does its standby resign next? | That one's count is its work divided by its planned share, so the added partition is no lag. |
| Is a restart a lag? | No: only the gains since the first counts that a process has seen are compared. |

## The fluid model

Five of its 40 links are 1.6 times slower, which is too little to resign. So these rows set those five as resigned.

| Seeds 0, 1 | Last saved, s | Decision, s | Reads |
| --- | --- | --- | --- |
| No resignation | 9.6, 9.4 | 12.2, 12.0 | 1.13, 1.19 |
| Resigned | 6.4, 7.6 | 11.4, 12.3 | 1.22, 1.14 |

**The last upload ends 2 to 3 s earlier, but the decision barely does.** The model's other links are nearly full, so the standbys, with a third more, are now last. The measured hosts had more
room: their median aggregator ended 0.8 to 1.4 s before the last in a jumbo burst. The gain on separate machines was not measured for this entry.

## Emulated links

18 members sent 5 MB each, and one had a tenth of the others' download rate. Only that machine resigned, in the first burst, and every model was right. Its three standbys then read four partitions.
It computed nothing, so it found the attestations overdue 0.5 s after each decision, and filled its link with reads during its member's download. Its timeout now includes twice a takeover's time.

In five bursts of 20 equal members on 3 saturated cores, no machine resigned.

## Not built

| Option | Why not |
| --- | --- |
| Spread a resigned machine's slices over more standbys | The ledger's rules and every signed claim name a partition's five organizations. Splitting partitions between both standbys would halve the added load, and change the slices that machines sign mid-round. |
| Nodes refuse reads while their member uploads | A reader cannot tell that from a fault, and needs those nodes once four others fail |
