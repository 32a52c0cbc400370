# 780. A passphrase from a pipe

**Found by** a model that recreated public bug reports of similar systems.

**Symptom.** With `FEDVAULT_PASSPHRASE_FILE=/dev/stdin`, `keys rotate` failed with "the first line of the passphrase file is empty". So did every command once the admin key had been rotated.

**Cause.** The file was read again for each secret of the key, and a pipe gives its contents once.

**Fix.** A process reads anything but a regular file once. A regular file is still read on each use, so a long-lived client sees a changed passphrase.

**Test.** `test_passphrase_from_a_pipe_opens_every_secret_of_a_key`. **Cost.** None.
