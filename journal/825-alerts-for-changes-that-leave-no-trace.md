# 825. Alerts for changes that leave no trace in the config

**Found by.** A model that tested the audits, and reviews by models.

**Symptom.** `new_reader` ended when its task finished. A key that was replaced and restored beside another change, and
a moved aggregator machine, raised nothing. `audit_lagging` never fired without a confirmed round, and forgot a silent
auditor after 128 rounds.

**Cause.** The monitor compared only the acknowledged and the current config, without the machines' addresses, and knew
auditors only by their recent results.

**Fix.** From ledger version 3 on, validators keep a table with the latest change of each kind, organization and task: a
new key or address, a new reader, an auditor's first result. It is no part of a digest, and a member cannot enlarge it.
The monitor still compares configs for what happened before the upgrade.

**Test.** `tests/unit/monitor/test_past_changes.py`

**Cost.** One query for each observation that finds a new record. A task that no auditor has ever watched still raises
no `audit_lagging`, because `audit watch --task` is a valid choice.
