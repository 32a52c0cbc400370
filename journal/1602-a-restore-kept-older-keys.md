# 1602. A restore kept keys that were older than the backup

Revises [1612](1612-restore-overwrote-newer-keys.md). **Found by** a model that tested that fix.

**Symptom.** On a machine that was rebuilt from an earlier image, the restore skipped the backup's newer decryption key, and the auditor could not read later rounds.

**Cause.** `--skip-old-files` keeps every existing file.

**Fix.** The commands use `--keep-newer-files`.

**Test.** `test_documented_backup_restores_the_keys_and_no_outdated_file`, with older keys.

**Limit.** An old file that was copied without its modification time looks newer. The runbook says to move it away.
