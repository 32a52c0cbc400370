# 844. A stalled early download delayed a certified model

**Found by** a review of 0.2. A client asked a certified model's holders only once every stalled aggregator and relay had timed out, after 20 s or more each.

**Cause.** It awaited the early download without a limit.

**Fix.** After the certificate, it cancels a download that has received under 1 MB in 10 s, and reads the holders. Running both would halve a slow link.

**Test.** `tests/unit/client/test_early_download.py`.

**Cost.** The slices of the cancelled download are read again.
