# 770. `save` wrote changed tensors as certified

**Found by** a model that tested the client.

**Symptom.** After training in place on `model.tensors`, `Model.save` wrote the private weights beside a card with the certified fingerprint.

**Cause.** The tensors are writable views of the payload. Read-only ones would break training in place.

**Fix.** `Model.save` and `Update.save` hash the payload, and raise `InvalidInputError` if it has changed.

**Test.** `test_tensors_that_were_changed_in_place_are_not_saved_as_certified`. **Cost.** One hash of the payload.
