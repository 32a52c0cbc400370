# What colluders and inspectors learn

Two reproduced leaks contradicted [the privacy table](../docs/privacy.md).

## Weights

Of 7 members, three had the weight 5,000 and four had 10, with `min_updates` 6. Founding accepted that, because
[the exposure rule](140-exposed-updates.md) subtracts one member's update. A masked task promises privacy against
g = 2 members. Two heavy ones subtract theirs, and the third's update is 99.2% of what remains.

| Option | Largest hidden weight here | Result |
| --- | --- | --- |
| Subtract one member, ratio 199 | 7,960 | Accepted |
| Subtract g members, ratio 199 | 5,970 | Still accepted |
| Subtract g members, ratio 19 | 570 | Refused |

The last is the rule for masked tasks, at founding and in proposals. The g members are inside the threat model, so what
they compute gets the 95% limit of a model itself. The cost: with 4 participants and `min_updates` 3, a weight over 19
times the smallest needs an accepted exposure. Plaintext tasks, and so versions 1 to 3, keep their rule.

## Small models

An inspector learns 256 random sums of an update of d values. They determine an update of 200 values, and otherwise give
the share 256/d of its energy. Founding and proposals now refuse to mask fewer than 2,240 values, where the share is 11%.
That is the size of the tests' default model, and no privacy threshold: any higher limit needs larger test data. An
adapter of 15M values loses 0.002%. Padding does not help, because the inspector knows the padding.
