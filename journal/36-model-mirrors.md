# Getting the model to every member

The method is that of journal 80: one shared virtual machine for each member, 1 Gbit/s links, six regions 20 to 80 ms
apart and about 2 ms inside a region, traffic through tunnels, 60,000-byte packets, BBR. Updates of 60 MB arrived over
30 s. Every model in the tables matched a float64 computation.

## Problem

Close-to-model was 4.83, 4.06, 4.22, 4.36 and 4.98 s, against a target of 4.15 s. The model's read was 2.3 to 3.6 s of
that: 14 holders send 40 models, 171 MB each and at least 1.48 s, while 26 uplinks are idle.

## Why the first relay had lost

Journal 81 reports a relay that took 2.2 to 4.4 s where 0.7 s was expected, and blames whole shards and new connections.
That guess was wrong, or at least incomplete. A holder classed every read by a storage node as repair, and made it wait
for a pause in round traffic, for up to 4 s. The relays were storage nodes. Reading the holder's code found this; the
prototype was not measured again. A storage node's read of the current model now counts as round traffic.

## Designs

**Mirrors** (6bd59a3). A piece is one shard's chunks of one 11 MB window. A region's 60 pieces go round-robin to the first
storage node of each of its members. At the first request, a mirror takes the model's record from the ledger and fetches
all of its pieces at once. So the holders send 6 models and not 40, and every other byte stays inside a region.

- The ledger decides what a mirror fetches. A member cannot evict a piece, as it could in the prototype, or add traffic.
- A mirror reads from holders, which serve only a certified model. It therefore never has a candidate.
- A holder replaces a dead or late mirror, piece by piece. Wrong bytes fail decryption, and the verified read follows.
- After each model, a mirror connects to the likely holders of the next. That was not measured by itself.

**Early fetch** (fc2d330, reverted by f90d121). Members fetch the ciphertext while the model is stored and certified.

The obvious version is unsafe. The content key derives from the `models` secret, which every member has, and the
fingerprint. The fingerprint looks like a secret until certification, but it is in the attested manifest, which 14
holders receive and every validator sees in the proposal. Members run those. An exclusion record that commits first then
forces a second candidate, and the difference of the two is the excluded update. Two other ideas failed on paper:

| Idea | Why not |
| --- | --- |
| An aggregator that has attested never signs an exclusion | It keeps no state, so a restart forgets the promise |
| Derive the key from a secret that the aggregators publish after certification | A certified model would be unreadable until they do |

The safe version keeps the holder's present duty and shrinks what it withholds. A holder encrypts its shard again under
a random key, serves that at once, and reveals the 32-byte key only when it sees the model certified.

## Result

Variants alternated by round, with the receive window of journal 38 in all three.

| | Close-to-model, s | From certification to the last member, s |
| --- | --- | --- |
| From the holders | 3.20, 2.54, 2.71 | 1.76, 1.78, 1.82 |
| Early fetch | 3.12 (new connections), 3.02, 2.92, 3.01 | 1.51, 1.48, 1.86, 1.92 |
| **Mirrors** | **2.16, 2.64, 2.04** | **1.19, 1.35, 1.41** |

Early fetch gains nothing. It moves the same 171 MB through each holder's link, and can start only when the holder has
its shard, about 0.3 s before certification. The likely cost is that the receipts and votes which certify the model now
queue behind those bytes; that was not traced. Sealed pieces could also go to mirrors early. That would gain at most
those 0.3 s, and was not built.

Ten more rounds with mirrors took 1.95 to 3.79 s. The median member reads for 0.8 to 0.9 s, where its link needs 0.52 s.
The slow rounds had an aggregator that was still reading updates 1.3 and 2.2 s after the close.

| Tuning, three rounds each | Last member's read, s |
| --- | --- |
| **3 windows in flight, hedge slack 0.2 s** | 1.13, 1.21, 1.26 |
| All 6 windows in flight | 1.21, 1.15, 1.08 |
| Hedge slack 0.6 s | 1.43, 1.30, 1.48 |

The hedges matter although few win: 7 to 13 nodes a round were marked late, in 2,400 reads.

At 100 members on 100 machines (e9eb34a), with arrivals over 75 s; the last four rounds alternated:

| | Close-to-model, s | From certification to the last member, s |
| --- | --- | --- |
| From the holders | 5.80, 5.86 | 4.60, 4.98 |
| **Mirrors** | 2.78 (new connections), **2.28, 2.84** | 1.52, 1.51, 1.81 |

The median time to saved was 1.16 to 1.18 s in those four, and the maximum 2.6 s. On one host the storage nodes had 75 to
100 MB. A region has 60 pieces, so beyond 60 members in one region some links stay idle and each mirror sends more.

Regions with fewer than three members get no mirrors, so a consortium with one member in each region still has the old
limit. Grouping small regions was not tried.
