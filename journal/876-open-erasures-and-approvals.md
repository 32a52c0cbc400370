# 876. Open erasures and approvals of auditors

**Found by** a model that tried to break the rule for outdated proposals.

**How it showed.** One late approval of an erasure deleted three updates, although the members had annulled the revocation meanwhile. A duplicate `--approve-auditor` gave a
finished task to keys that a later proposal had admitted with `--withhold-task`.

**Cause.** The rule listed revocations but not erasures, and an auditor's approval changes no value of the config.

**Fix.** A later annulment outdates an erasure, and a later admission of the auditor its approval.

**Test:** `test_open_erasure_does_not_undo_a_later_annulment`, `test_open_approval_does_not_cover_a_later_admission`.

A duplicate `--dismiss-dispute` likewise closed a dispute that its auditor had repeated. That is possible only after a rollback, which now outdates a dismissal
(`test_duplicate_dismissal_keeps_a_repeated_dispute`).
