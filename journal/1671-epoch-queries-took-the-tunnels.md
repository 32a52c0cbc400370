# 1671. The queries for a later epoch took the connections that a submission needs

Revises [1560](1560-other-servers-prove-a-later-epoch.md), which caused this.

**Found by** a model that tested that change with 40 members of 4 nodes each.

**Symptom.** Behind a proxy that allows 64 tunnels, `fedvault submit` reached no quorum until its timeout. It held 205 tunnels without the limit, and 57 before the change. With 80 to 96 descriptors, 3 of 6 runs failed with EMFILE.

**Cause.** The queries connected to all members at once, before the validators' connections were open, and the pool kept those connections for 30 minutes.

**Fix.** A query uses the pool's connection if there is one. Otherwise it takes one of 4 temporary connections, which is closed after the reply. A query without a reply in 1 s gives up its connection, and queues again with
twice the timeout, so silent servers delay the other queries but do not block them. Aggregators are asked first.
The proxy now counts a peak of 62 to 65 tunnels. Submissions succeeded in 8 of 8 runs with 60 or 64 tunnels, and in 4 of 4 with 80 to 96 descriptors.

**Tests.** `test_queries_open_few_connections_and_keep_none`, and `test_silent_members_do_not_keep_the_connections_from_another_member`.

**Cost.** A command takes longer to ask every server: about 3 round trips for each 4 servers, which is an estimated 6 s for 165 servers at 50 ms, and at least 1 s more for each 4 silent ones.
A submission that ends sooner has asked only the first of them. A long-lived client is connected to the active nodes after its first model, and asks them as before.
