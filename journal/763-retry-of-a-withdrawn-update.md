# 763. A retry reported the wrong result

**Found by** models that tested the client, the trainers and the history.

**Symptom.** `submit` printed "Saved" for a revoked or erased update, and for one with another `--reference`. With `--parent`, it got `task_finished` for a saved update whose round had ended without a model.

**Cause.** A retry compared only the fingerprint. A parent selected the current round even if that took no update.

**Fix.** A retry gets `erased`, or `replay` if the fingerprint is revoked in any round, or `conflict` with the reference that stands. If the current round is not open, the parent selects the round that certified the update. An abandoned `--parent` keeps `round_closed`, since the member is only late; the manual now says so.

**Tests.** `test_retry_reports_a_changed_reference_a_revocation_and_an_erasure`, `test_retry_finds_its_certificate_in_a_task_that_finished_without_another_model`.

**Cost.** Three queries for a retry.
