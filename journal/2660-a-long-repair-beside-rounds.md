# 2660. A long repair beside rounds

## The questions

One machine cannot carry 40 members' links, so these need separate machines.

1. At what rate do 40 members, each with one link of 1 Gbit/s, repair 8 lost nodes of one region, over at least 10 minutes?
2. How much longer is a masked burst during that repair?
