# 1520. A reinstated auditor read a withheld task's last model

Extends [1301](1301-a-reinstated-auditor-read-a-withheld-task.md).

**Found by** a model that read the aggregator's code.

**Symptom.** After `--suspend` and `--reinstate` with `--withhold-task`, the relays and the aggregators still sent the auditor the slices of that task's last model, which the keys of its earlier term open.
A relay keeps that model until any task decides another, and an aggregator for at least 60 s.

**Cause.** Only the reads of stored shards checked the approval.

**Fix.** The two other paths that serve an auditor, the relay and the aggregator's table and slices, check it too. Every other request for ciphertext refuses the auditor's role.

**Test.** `test_reinstated_auditor_reads_no_withheld_model_from_a_relay_or_an_aggregator`. Without the fix, all three reads succeed.

**Cost.** An aggregator sends one query for each request of an auditor about a finished task, one at a time. A relay keeps a positive answer, as a holder does.
