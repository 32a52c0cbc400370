# Founding on separate machines

## Problem

The founding test uses separate homes on one machine. It cannot show that `docs/founding.md` is enough for
organizations that share nothing but public files.

## Method and result

Four virtual machines with 2 cores, in two regions 20 ms apart, followed the page's seven steps as written, with an
8 kB adapter. Only these files travelled: five `public.json`, the configuration, model 0, `proposal.json` and four
approvals. Each member merged the genesis itself. The auditor's home was on the first member's machine.

Every server ran under `fedvault serve`. Each member then ran `model get`, added its own constant to every element
(0.0090 to 0.0093), and ran `submit` and `model get --round 1 --wait`. All four got the same fingerprint, and the model
had moved by 0.00915, the mean. No step failed, and the page needed no change.

`doctor` ran on each machine, but its output was not kept. The systemd units were not used.
