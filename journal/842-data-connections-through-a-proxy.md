# 842. Data connections took all of a proxy's tunnels

**Found by** a model that tested the transfers. A proxy allowed the documented two tunnels for each server, counted in total. After one read, idle data connections had most of them,
and later reads failed until those closed, after 30 minutes.

**Cause.** A session opened data connections without knowing whether later control connections would fit.

**Fix.** A session through a proxy has none. Closing them after a refusal would not free those of the host's other processes.

**Tests.** `test_large_transfer_takes_no_further_tunnel`. All six of the reported reads now succeed, with one tunnel for each server.

**Cost.** Through a proxy, a transfer is as slow as one TCP connection on its path, as in 0.2.
