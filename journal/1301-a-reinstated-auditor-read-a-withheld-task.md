# 1301. A reinstated auditor read a withheld task

**Found by** a model that tested the operator's tools.

**Symptom.** After `--suspend` and `--reinstate` with `--withhold-task`, the auditor read and exported that task's updates, although its participants were not asked.

**Cause.** Only new key shares were withheld. That auditor has the secrets of its earlier term, and nodes served every blob to every active auditor.

**Fix.** Before it serves a finished task to an auditor, a node asks f + 1 validators whether that auditor is approved, because it has no history. It keeps a positive answer
until the config changes. The client names the cause, and `keys sync` counts a withheld task as a gap, so that auditor cannot stand in for the last one.
Refusing the option instead would not have covered a proposal that a member drafts itself.

**Test.** `test_reinstated_auditor_reads_no_withheld_task_although_it_has_its_keys`.

**Cost.** One query for each node, task and config. An auditor's read of a finished task needs f + 1 validators that its holders can reach.
