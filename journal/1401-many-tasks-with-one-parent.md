# 1401. Tasks with one parent finished no round

**Found by** a model that reran the scripts that had passed on release 0.2.

**Symptom.** One process had 60 clients: 4 members in 15 tasks with the same model 0. No task got a model in 9 minutes. On the same busy cores,
release 0.2 finished 3 to 13 rounds of each task in 40 s.

**Cause.** A submission compares its update with the member's updates from the same parent in other tasks, at least twice. For each task, each comparison
opened a new session, which decoded the cached configs, connected to the servers, ran a read barrier and read the earlier update. Each certificate
makes the member's other submissions compare again, so the work grew with the cube of the tasks, and a timeout discarded all of it.

**Fix.** A comparison uses the client's own connections and one read barrier. The session keeps which earlier updates it has read and found different from
its latest payload, so a repetition reads only new ones. The ledger queries of all tasks run concurrently: one after another, they kept five
clients from ever finishing within their timeout of 30 s, while the other tasks ran 40 rounds.

**Test.** `test_comparison_with_another_task_opens_no_further_connection_pool` and `test_update_of_another_task_is_read_once_for_each_compared_update`.

**Cost.** Each comparison hashes the payload. A member still reads each of its updates from a shared parent once for each other task.
On four busy cores, the last of the 15 tasks now got its first model 79 s after the clients were created, with some timeouts, so a shared parent stays slower than in 0.2.
