# 938. One member filled every forwarder's quota

**Found by** a model that calculated what one member can make a validator hold.

**Symptom.** A member gave each validator different valid records. Each forwarded them under its own quota, so every validator held those of all 38.

**Cause.** The quotas of forwarders were independent.

**Fix.** Once the other forwarders together have 512 background records or 4 MiB, each gets a 32nd of that. A quota for each author would let a liar use up another member's, because records behind a backlog are not checked yet.

**Test.** `test_other_validators_do_not_multiply_a_members_pending_records`.

**Cost.** During such a backlog, a record can wait until the validator that got it leads. The calculated bound falls from 5.91 to 1.23 GB.

**Still open, without an attempt in code.** A smaller limit on requests would bound the memory for decoding, but one that refuses a correct consensus message halts the ledger, and the largest of those is not established.
