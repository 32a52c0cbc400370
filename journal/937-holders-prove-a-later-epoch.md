# 937. A restored quorum reported an update as saved

**Found by** a model that tested the ledger ([700](700-old-disks-resume-an-epoch.md)).

**Symptom.** Three founders restarted from old disks and caches, cut off from the later validators. A home without a later head got "saved" for an update that the ledger never had, although its holders knew the later epoch.

**Cause.** Only validators passed on the proof of an epoch's end. Holders give receipts while the round is open in their own epoch.

**Fix.** When the client asks the holders after the commit, it names its epoch, and one that knows a later epoch returns the proof. The client then reports the update as saved only if the later validators have it too. One correct holder that answers suffices, and a lying one cannot forge the proof.

**Test.** `tests/cluster/test_restored_quorum.py`.

**Cost.** If an epoch ends during a submission, one more read barrier and 0.5 s.

## What remains cannot be fixed

Let S be the servers and homes that a client reaches, and let each have its state of a time t, at which epoch e was current. Compare two runs. In the first, it is time t, every process of S has restarted, and the others are down. In the second, the ledger has continued past e, S is restored to t, and the others are cut off. Each process of S has the same disk and gets the same messages in both. Clocks differ, but the first run can also last that long. If S has a quorum of e and the holders for a blob, promise 5 requires a saved update in the first run. So the second saves it too. Only a party with later state can prevent that: a later validator, the client's own cache or trusted epoch, and now any holder.
