# 1633. Requests under a round's 21st submit key can escape evidence

**Found by** a model that read the rules for evidence, and reproduced on the ledger's rules.

**Symptom.** A member signs conflicting requests under its 21st submit key of one round, and replaces that key before the evidence commits. The evidence is then refused. Neither request can be certified.

**Cause.** A round records 20 keys for each member, which bounds the signature checks of one record.

**Why it stays open.** A larger bound only moves the limit. Refusing the 21st key would keep a member from replacing a stolen one during a long round. An evidence record that names its keys needs a new format. None was implemented.

**Test.** `test_requests_under_a_21st_submit_key_of_a_round_stay_evidence`, an expected failure.
