# 1670. Oversized epoch proofs delayed every submission

Revises [1560](1560-other-servers-prove-a-later-epoch.md), which caused this.

**Found by** a model that tested that change with 40 members of 4 nodes each.

**Symptom.** The nodes of 13 members answered `GetEpochProof` with 15 MB of chained trailers and an invalid finalization. `fedvault submit` took 18 to 22 s instead of 2 s, with 12 to 15 s of CPU and up to 959 MB.

**Cause.** The client decoded and hashed any reply of up to 16 MiB on the submission's event loop, and then asked the same member's next node.

**Fix.** A reply above 128 KiB is not decoded. After such a reply or an invalid proof, the submission asks no further node of that member.
The same case now takes 2.9 s, 1.3 s of CPU and 126 MB, against 2.4 s, 0.9 s and 67 MB with empty replies (one run each, on 3 cores of a busy machine).

**Test.** `test_invalid_or_oversized_proof_ends_the_queries_to_its_member`.

**Cost.** A valid proof above the limit, which takes several hundred trailers, is ignored here. Holders and validators still pass it on, and their replies have no such limit.
An oversized reply is still received: the transport accepts a message of 16 MiB from any server that the client has connected to.
