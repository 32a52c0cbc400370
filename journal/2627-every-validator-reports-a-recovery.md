# 2627. Every validator reports a recovery

## Problem

Since [2626](2626-recoveries-with-absent-validators.md), ordinary restarts counted toward the end of a masked round. A tester restarted one of four validators, and signed a false claim of a recovery with
another's key. The round ended, and its three saved adapters could never be submitted again.

## Why no rule of the ledger is enough

A real recovery with f absent validators can commit one claim and f ordinary restarts, if the liars send nothing. One liar beside a rolling restart commits the same records.
An intact validator cannot tell the two apart either: in both it restarts, and hears one validator claim a recovery. Only its operator knows.

## Decision

Ordinary restarts count no more. The operators run `validator recover` on every validator that takes part, and one with a log then signs the same record as one without. A quorum takes part, of which over f are
correct, so the round ends whoever is absent or silent. The f liars and any number of restarts end none.

2626 rejected this because nothing enforces it. But a recovery is already a joint manual step beyond the ledger's tolerance, while a rolling restart beside a liar is within it. If the operators skip the intact validators,
the round can stay open, and the runbook has them check that.

## What remains

Every f + 1 of the records end a round, so one recovery can end up to three. They commit as the validators start, so the later rounds are usually empty.
