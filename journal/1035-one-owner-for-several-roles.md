# 1035. `doctor` advised one owner for the directories of several roles

**Found by** a model that tested the operator's tools, from the code.

**Symptom.** For a directory of root's with one subdirectory for each role's user, it advised `chown -R` to the highest
uid, which would lock the other roles out.

**Cause.** The check assumed one user for each directory.

**Fix.** If a directory of root's has files of several users, each subdirectory is checked separately.

**Test.** `test_doctor_keeps_the_users_of_several_roles_in_a_directory_of_root`.

**Cost.** The files directly in such a directory are not checked.
