# Worker machines of an inspector

## Problem

The large consortium's 200 expansions took 16 core seconds each on its machines, and should end within about 45 s. Three machines with 8 cores have 5.4 s
for each, and [the kernels](2520-masks-by-cbc-decryption.md) gained only a fifth.

## Options

1. The inspector calls a list of workers. Each needs a port, and the inspector needs the list and their health.
2. Workers ask the inspector for jobs, on its own port and under its own key. Nothing is configured at the inspector or on the ledger.

## Choice

The second. Each process of a worker has one waiting request, which returns the last result and gets the next job of 2^21 values. The challenge determines
every result, so a late or repeated one is harmless. A job without a result after 1 s is assigned again, and a dead worker asks for no further one.
Each job costs a round trip, so a worker belongs near its inspector. Only the key that the inspector itself serves with gets jobs.

Eight updates of 15M values with 4 trainers, over TLS on loopback. The inspector had one core, and the worker two.

| Seconds until all are approved, alternating | |
| --- | --- |
| The inspector alone | 2.56, 2.49, 2.54 |
| With the worker | 1.05, 0.94, 0.92 |
| With the worker paused just before | 2.74, 2.57, 2.89 |
