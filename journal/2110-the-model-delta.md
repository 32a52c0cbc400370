# 2110. The model delta, and the parent in the home

With all 40 members aggregating on stock hosts, 0.3 attested a model 0.5 s after the last update, and the last member held it after 3.8 s. Each downloaded 60 MB, although it held the parent.
In the large consortium, each `submit` also spent 64 s downloading that parent again.

## The delta

A masked round's model is defined as the parent plus 16-bit codes, so the codes reproduce it bit for bit. A member applies each slice's delta, and checks the result against the slice's hash in the attested table.
That table already had to give the certified fingerprint. So the delta needs no hash, signature or storage of its own, and a wrong one is found like a wrong slice.

| Question | Choice | Rejected |
| --- | --- | --- |
| The key | A keyed hash of the delta is a salt, which selects an AES-GCM key. Correct aggregators send equal bytes. | The slice's sealed hash, as for chunks: several deltas give one slice, so a key and nonce could repeat. A random nonce: `shards` has no randomness. |
| Can a relay verify it? | No. It has no key, and forwards what its aggregator sent. A lying aggregator costs the readers a fallback. | A hash of the delta in the table: a stored format would describe bytes that are never stored. |
| The start | Before the table exists. A body that arrives early waits outside the scheduler. | Requests from the decision on: the scheduler counts the wait for the seeds, so all reads would be late and duplicated. |
| A late member | The aggregators keep a round until the next one ends, so it gets the delta until then. | |

## The parent in the home

`cache/models/TASK.FINGERPRINT` is verified by every read. So it needs no `fsync` and no lock, and a race between two processes costs one download. A save removes the task's other files first, and those of finished tasks.

A caller may change its tensors at once, so the client copies the payload before it returns, and a thread writes the copy. After a delta, the copy reuses the parent's buffer, and takes 0.02 s for 300 MB.
After a whole download in a new process it touches new pages, and takes 0.19 s. Writing each slice as it arrives would need no copy, but a stalled disk would then stall the round.

A read by round number never uses the file. Operators and the fault tests use that call to see whether the store still has a model.

## Times

Four members on three shared cores, over loopback, so a delta saves no time here. Three runs each, in seconds.

| The home has | 13 kB: command; Python | 60 MB: command; Python | 301 MB: command; Python |
| --- | --- | --- | --- |
| Nothing | 0.63 to 0.88; 0.03 | 1.07 to 1.19; 0.31 to 0.38 | 1.97 to 2.83; 1.17 to 1.54 |
| The parent | 0.55 to 0.87; 0.02 | 0.95 to 1.33; 0.24 to 0.41 | 2.11 to 2.39; 0.94 to 1.44 |
| The model | 0.59 to 0.76; 0.01 | 0.65 to 0.95; 0.03 to 0.11 | 0.87 to 1.64; 0.05 to 0.30 |

The command also saves the adapter, in 0.08 s for 60 MB and 0.26 s for 301 MB. About 0.5 s of it is imports, of which no module has over 23 ms.
In a profile of the 301 MB delta, `apply_delta` took 0.29 of 0.70 s while it wrote to new pages. A member that waits for a round now maps them, and imports numpy, during that wait.
