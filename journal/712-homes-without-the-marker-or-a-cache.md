# 712. Two fixes relied on a writable, complete home

**Found** by a model that reviewed journal 700 and 702. Newcomers whose server homes had only their keys, or came from
0.2, still halted the ledger. Validators in the documented container still resumed an old epoch.

**Cause.** The first vote log needed `unused-validator-key`, which is not copied with a key. The container's home is
read-only, so the only epoch proofs were on the disk that went back.

**Fix.** A newcomer without a log creates an empty one once a quorum of current validators refuses its key, since it can
then only vote in epochs that have yet to begin. A validator does not start unless its cache directory is writable, and
the container has a volume for it.

**Tests.** `test_newcomers_with_only_their_keys_complete_the_quorum_if_they_start_before_the_admission`,
`test_validator_does_not_start_without_a_writable_cache_directory`.

**Cost and limits.** Existing units and containers need the new directory. A newcomer that has neither the file nor a
start before its admission logs a warning, and needs `validator recover` if the quorum depends on it. The approvers
cannot ask it, because it has no address to listen at until it is admitted.
