# 2790. The final tables of release 0.4

## The questions

One machine cannot carry the members' links, so these need separate machines. The method is that of [2221](2221-masked-rounds-on-separate-machines.md).

1. Where does the time of the main job and of the large consortium go in the released code, and what stands in the way of the limit?
2. What does a failed leader, inspector or region add to close-to-model, in three rounds each?
