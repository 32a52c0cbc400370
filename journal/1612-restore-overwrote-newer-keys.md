# 1612. The restore commands overwrote newer keys

**Found by** a model that read the runbooks.

**Symptom.** A home was lost, and its key directory on another volume was not. The restore replaced each key file with the backup's, which lost the decryption keys of later rotations.

**Cause.** `tar` replaces existing files.

**Fix.** The commands use `--skip-old-files`. That also skips the owner and mode of an existing directory, so a first command extracts only those.

**Test.** `test_documented_backup_restores_the_keys_and_no_outdated_file`, with surviving keys.

**Cost.** The commands need GNU tar, and the operator moves a damaged file away first.
