# A config check that cannot block its own repair

Every change must leave a valid config. But node losses change the config without governance, so the config in force can
already be short of storage slots.

1. Counting only active nodes: after a large loss every change is refused, including adding one node and disabling a stolen key.
2. Counting lost and draining nodes too: this was in place briefly. A unit test showed that it accepts a wider code with 12 of
   14 nodes lost, and by the same arithmetic a removal that stalls all writes.
3. Chosen: count active nodes, and tolerate the shortage that the previous config had.

Asking what else can break the check from outside found one more case. A lost node's address may be reused, and its owner could
then reinstate it. The duplicate address would have made every member's later changes invalid. Reinstating now runs the check.
