# 940. Idle connections displaced the members' handshakes

**Found by** a model that read the transport's limits.

**Symptom.** Idle sockets from over 512 addresses made a server close a member's handshake.

**Cause.** All handshakes shared one limit, at which the oldest of the largest group is closed. With one socket for each address, that was the member's.

**Fix.** The address from which each key last connected is known, and handshakes from known addresses have a limit of their own.

**Test.** `test_idle_sockets_from_many_addresses_displace_no_handshake_from_a_known_address`.

**Cost.** Up to 512 more sockets.

**What remains.** Before the first handshake from an address since its start, a server cannot tell a member's socket from an outsider's. Closing silent sockets first does not help, since an outsider can send a ClientHello too.

**A correction.** A model that tested this change found that the second set raised the sockets' share of a low descriptor limit from 15/16 to 17/16. Each set now gets half of the
former share (`test_all_sets_of_sockets_together_leave_descriptors_for_files`).
