# 1055. A kept update stayed in the home after its round

**Found by** a model that tested interrupted submissions.

**Symptom.** After failed uploads, the plaintext `training/*/kept-update-*` stayed if its round closed first, and the member submitted no more.

**Cause.** Only a submission removed the file.

**Fix.** A client, and so each command, also removes it when it closes, if it has seen that round of its task close. An older head removes nothing.

**Test.** `test_kept_update_is_removed_by_a_client_that_has_seen_its_round_end`.

**Cost.** None. The file of a home that runs no further command for that task stays.
