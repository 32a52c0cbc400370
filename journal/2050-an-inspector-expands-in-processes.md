# An inspector expands masks in worker processes, one update at a time

## Problem

An update is saved only after a majority of the inspectors has expanded its 40 masks and projected them, about half a
core second for 60 MB. In a burst, 40 such requests arrive at once, and the last verdict bounds the round.

## Options

`python -m benchmarks.inspection`, 40 trainers and 15M values on 8 cores of a machine with other load. The designs
alternated three times, and the ranges cover all runs.

| Design | One update | Half of a burst | Last of a burst | Longest stall of the event loop |
| --- | --- | --- | --- | --- |
| A thread pool, the first version | 0.77 to 1.17 s | 14.5 to 16.9 s | 28.0 to 33.6 s | 8 to 51 ms |
| Worker processes | 0.10 to 0.11 s | 1.75 to 1.82 s | 3.36 to 3.53 s | 9 to 10 ms |

With 3,000 values, a burst takes 0.37 s on threads and 0.03 s on processes.

The first version assumed that threads would scale, because AES and BLAS release the interpreter lock. They release it
for about 60 us a call, so 8 threads spend their time handing it over, and are slower than one.

## Choice

The aggregator's forked workers run the jobs, each of 2^20 values. One semaphore serves them in order, so all cores work
on the oldest update, and half of the senders continue at half of the burst's time. A sender has one position in the queue,
so its second and third challenge wait behind everyone's first.

At 0.47 core seconds an update, the limit on 8 cores is 2.35 s, so the burst takes 1.45 times that. What remains was not
split between the other load and the dispatch. Less work needs the pair masks before the update, but the challenge
depends on the payload, so only their expansion could move, at 60 MB of memory for each sender.
