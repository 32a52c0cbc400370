# Where a masked round spends its time

## The question

One machine cannot answer this: 40 masked members need more cores than it has, and its test network drops packets for lack of them.
On 40 separate stock hosts, how long do a masked burst and close-to-model take beside 0.3 and beside plaintext with all members
aggregating, and which step is now the longest?
