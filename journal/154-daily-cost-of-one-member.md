# The daily cost of one member

## The problem

Each budget and buffer had a limit, but nothing added them up. A budget's capacity is also not its cost: one charge can store several
configs, and provoke honest records.

## Measuring, not multiplying

`tests/adversary/expensive_member.py` runs two days on an in-memory ledger of 40 members, and counts the blocks and table rows of
each record that one member signs or provokes. Capacity times record size would have missed nearly all of it.

| | First day | Second day |
| --- | --- | --- |
| Budgets and the records of rounds | 72.7 MB | 31.1 MB |
| The table of configs | 66.7 MB | 28.3 MB |
| Relocations: one round's, times 144 | 18.3 MB | 18.4 MB |

128 nodes with the longest addresses grow the config from 37 kB to 95 kB. One reinstatement stores two, because the validators then
declare the silent node lost for free. Keeping only the configs that rounds name would remove at most about half of a later day's,
so it was not tried. This is the most expensive strategy that I found, not a proven maximum.

The memory rows multiply limits by the worst expansion in decoding, 32. They are upper bounds that no test reaches. The largest,
5.9 GB of pending records, comes from 4 MiB through each other validator. A quota by a record's signer would lower it.

## Two faults

- The second day failed with "an equivalent record is at ledger index 689". A loss declaration stored the claim's sequence as the
  owner's, but in version 2 that is the node's reinstatement count. So the owner's sequence fell to 0. Disabling a stolen submit key
  could then count as a duplicate, and a superseded edit was valid again. `test_sequence_numbers.py` failed in both ways. The
  generator's runs now check that no sequence decreases.
- A replica buffered proposals before it validated them, and a message may have 16 MiB where a block has 1 MiB. That made the bound
  for a validator's six buffered blocks 3.2 GB instead of 0.2 GB. It now ignores such a proposal, so that view ends as under a silent
  leader. `test_oversized_blocks.py` failed for the current and the next epoch.
