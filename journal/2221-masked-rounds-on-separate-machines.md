# 2221. Masked rounds on separate machines, by change

## The questions

One machine cannot carry 40 members' links, so these need separate machines. The method is that of [2002](2002-where-a-masked-round-spends-its-time.md).

1. On jumbo hosts, where no masked round has run, how much of close-to-model do certifying before storing and an 8-bit delta remove?
2. On stock hosts, what do the changes to the submission, the aggregators and the round's end gain, beside 0.3 and `all_reduce`?
3. What does a failed leader, inspector or region cost, and what do members as inspectors cost?
