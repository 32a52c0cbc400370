# 2625. Keyed adapter fingerprints

## Problem

A masked statement had the unmasked adapter's fingerprint, so whoever could repeat a training bit for bit with each candidate of one record found the right one
([2222](2222-a-third-privacy-test.md)). The client's queries for earlier uses sent the same value to validators.

## Decision

Both now have a *tag*: the fingerprint's hash under the home's oldest decryption secret. A home never deletes one, and its copies have the same, so the ledger's rules
against repeats work as before. While the first rotation is staged, the new secret comes first in the key file. So the client also queries the tags under its other secrets, and the masks do not depend on the tag.

The ledger can no longer connect a tag with a plaintext update, so that rule moved to the client, which asks f + 1 validators, also with `skip_checks`. A modified client could always evade it.
That query has the plain fingerprint, so it is sent only if the member can have a plaintext update: the genesis is in plaintext, or the ledger has a marker for the member.

## What remains

The validators that get that query can confirm a guess. A query by prefix would still confirm it with high probability, and reading all of a member's plaintext certificates costs a request for each round.
An inspector confirms a guess from its 256 sums. A member that replaces a lost decryption key, and has also lost `training/`, no longer recognizes its earlier masked adapters.
