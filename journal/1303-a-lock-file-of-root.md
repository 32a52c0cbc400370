# 1303. A lock file of root refused the home's owner

**Found by** a model that tested the operator's tools.

**Symptom.** After one `sudo fedvault submit`, the owner's submissions failed with `cannot lock` wherever two tasks shared a model.

**Cause.** The lock of the reservations was the one file of a home that was created without its directory's owner.

**Fix.** It is created like the others. **Test.** `test_lock_file_that_root_creates_belongs_to_the_owner_of_the_home`.
