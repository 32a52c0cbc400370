# 345 The fixture of release 0.2

## Problem

A later release must open everything that 0.2 stores. The writer of fixtures ran three rounds of one task with one
slice, so its output would have had no task, plan, tag, audit result, erasure or encrypted key. Reading the
compatibility tests against the changelog's claims also showed four gaps:

- `pyproject.toml` still had the version 0.1.0.
- No test would have noticed a rewritten 0.1.0 fixture. Its Git object is the same as in a4e2dce.
- Only the interrupted cluster was repaired, by relocation. No test restored an emptied node's version 1 shards.
- Real servers were interrupted at one point of the upgrade, between its record and the new keys.

## Options

| Option | Result |
| --- | --- |
| Several slices in every task | Not built. A second slice needs over 32,768 elements, and shards do not compress: an estimated 10 MB. |
| One task with two slices, float16 updates and the code 4+2, and an export of it | 3.3 MB |
| The same, with an export of a small task instead | 2.8 MB. Chosen: reads and replays still check the fingerprints of several slices. |
| Faulty servers in the fixture, for absences, exclusions and wrong attestations | Not built. A tick takes 20 minutes, and the result would depend on timing. |
| A separate chain from the record builders | Chosen. A test requires it to have every kind of record that version 2 has a rule for. |

## What the tests now show

Each fixture is read whole, verifies its exports, runs another round, and restores an emptied node's shards of its
updates byte for byte. A later release may add keys to a JSON result, so the comparison covers the stored keys. A separate
test has the values of the keys that 0.1 lacked.

The upgrade is interrupted four times in one cluster: the validators exit before and after the commit of the upgrade
record, and of the first new key generation, and then every server is killed. That is process death, not power loss.
Crashes at random steps remain the simulator's job, whose version 1 ledgers start from a genesis without history.

None of the new tests found a fault in the product.
