# A replaced decryption key opened the member's later updates

**Found by** a model that tested the operator's tools of release 0.2.

**Symptom.** After `keys create decryption` on the trainer and `keys rotate --public-key` on another machine, a copy of the old key file decrypted
each later update of that member. So it did after a rotation that committed once its command had timed out.

**Cause.** A submission derived its content key from the last secret in the key file. Only the home that completes a rotation reorders that file.

**Fix.** A submission takes the secret whose public key is on the ledger, and is refused if the home lacks it. A home with several secrets reads that
key from a quorum, because one validator's head may precede the rotation.

**Test.** `tests/cluster/test_separate_keys.py`.

**Cost.** One read barrier for each submission of a home that has rotated the key. The order of a file still decides which client key a process offers
first, which costs a handshake and discloses nothing.
