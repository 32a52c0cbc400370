# 901. A flipped bit in the format version stopped a node

**Found by** a model that tested the database's checksum.

**Symptom.** The node exited at each start, and named a format version that no release has written.

**Cause.** Every unknown `user_version` counted as a later release's.

**Fix.** A version that differs in one bit counts as corruption, so the node derives `assignments.sqlite` again. Other versions are still refused.

**Test.** `test_flipped_bit_in_the_format_version_counts_as_corruption` flips each of the 32 bits.

**Cost.** A later format cannot use the versions 3, 5 or 9.
