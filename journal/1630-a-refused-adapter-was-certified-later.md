# 1630. A refused adapter was certified by a later submission

Revises [761](761-retries-and-the-upload-quota.md).

**Found by** a model that tested the client.

**Symptom.** Three submissions of two near copies got `replay`. Once the update that they resembled was revoked, a submission of a distinct adapter certified the last near copy, and got `conflict`.

**Cause.** The home copies the second adapter whose upload it repeats, before the checks that follow the upload. Their refusal left the copy, and the next call submitted it.

**Fix.** A submission that ends with exit 2 or 3 removes the kept update if that is its own adapter. After exit 4 or a crash, the copy stays.

**Tests.** `test_refused_adapter_is_not_certified_in_place_of_a_later_one`, `test_refusal_of_another_adapter_leaves_the_kept_update`.

**Cost.** A refused submission reads the kept update, if there is one. The refused adapter's shards count against the upload quota until the round ends, as before.
