# 1606. A restore replaced links to newer keys

Revises [1602](1602-a-restore-kept-older-keys.md). **Found by** a model that tested that fix.

**Symptom.** `keys/` or a key file was a link to a surviving volume. The restore replaced it with the backup's older copy.

**Cause.** `--keep-newer-files` compared the link's time.

**Fix.** The commands also have `--keep-directory-symlink --dereference`.

**Test.** `test_documented_backup_restores_the_keys_and_no_outdated_file`, with a linked file. **Cost.** None.
