# 1304. A submission was refused during its member's key rotation

**Found by** a full run of the tests, in which `test_consortium_changes_while_rounds_run` failed once.

**Symptom.** `submit_update` ended with a final `unauthorized`: "only 'member-07' may reserve a round for its update".

**Cause.** Only one line gives that message to a member's own home: the sender's key had an identity when the request arrived, and none when its handler continued.
A handler waits for the client's height, so a lagging validator commits the rotation of the client key in between. The server checked the key again before a deferred result,
but not before a deferred error, so the client did not offer its new key.

**Fix.** It checks before both, for every request of every server.

**Test.** `test_call_whose_handler_refuses_a_key_that_was_replaced_meanwhile_is_repeated_with_the_new_one`. I did not reproduce the race in a cluster.
