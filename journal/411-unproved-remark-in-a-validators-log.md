# 411. An unproved remark in one validator's log

## Problem

In CI, the history checker failed `agreement`: the log that a lying validator served was no prefix of the final one. Its blocks were verified, so I
looked at what else an entry holds. `details` marks the record that executed a proposal, and with `validator` that mark came from a query to that
validator alone. The reference log without four of its five marks had exactly the digest that the checker had recorded.

So a liar could hide or move the mark in `ledger log --validator`. Without that option, f + 1 validators must agree on it.

## Options

| Option | Verdict |
| --- | --- |
| Ask f + 1 validators in both cases | It needs no change of the checker. But the option exists to read one validator while the others are down, which 0.1 could do. |
| Ask them, and omit the mark after a timeout | The same call would give different entries |
| Execute the blocks in the client | A log may start at any index, and the approvals before it would have to be read too |
| **Omit the mark with `validator`** | Chosen. The checker now requires its absence there, and its presence otherwise. |

## A test that depended on the interpreter's speed

The same run failed a test of the client's turns under Python 3.15, every time. It expected 400,000 empty frames to exceed a share of 0.1 s early, and that
interpreter handles the whole test in 0.25 s. The test now gives the client a clock that advances with each reading. Its frames and its assertion are unchanged.
