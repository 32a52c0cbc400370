# 1605. A history key whose type became TEXT hid rows

**Found by** a model that flipped bits in a validator's database. It was not shown on a running validator.

**Symptom.** A read reported that an existing row was absent, so that validator could judge records wrongly.

**Cause.** One bit turns a key's SQLite type from BLOB into TEXT. That changes its order but not its bytes, so it misdirected searches and passed its checksum.

**Fix.** A key of another type is read as NULL, which fails the checksum, and the database counts as damaged.

**Test.** `test_key_whose_type_became_text_hides_no_row`. The tester's 282 random flips of type codes then gave no wrong read. **Cost.** Not measured.

**Limit.** A row that is lost before the first start with a stored sum, as in a database of 0.2, is not detected. All missed deletions of a second run were of that kind.
