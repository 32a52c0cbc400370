# 1601. A corrupt file from the trash counted as intact

Revises [1610](1610-shards-of-lost-moves-stayed-in-the-trash.md). **Found by** a model that tested that fix.

**Symptom.** A drained node's trash was corrupt when a recovery lost its moves. No blob showed as degraded, and two further lost disks made updates of a 2+2 code unreadable.

**Cause.** The restoration cleared the damage mark without reading the file, which cancelled its repair.

**Fix.** The mark stays. Reads serve a marked file, and the repair or the scrub clears the mark.

**Test.** `test_shards_whose_moves_were_lost_return_from_the_trash[True]`. **Cost.** Intact restored files are rebuilt too.
