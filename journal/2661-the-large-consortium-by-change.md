# 2661. The large consortium, by change

## The questions

One machine cannot carry 100 trainers' links, so these need separate machines. The method is that of [2221](2221-masked-rounds-on-separate-machines.md).

1. With inspectors' worker machines, reads during the upload and an 8-bit delta, how long is the burst, and what is its longest step now?
2. What do failed servers, and connections that are reset every 20 s, add?
