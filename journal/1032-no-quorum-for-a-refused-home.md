# 1032. A refused home reported that a healthy ledger had no quorum

**Found by** a model that tested the operator's tools.

**Symptom.** After 2 of 4 validators had rotated their keys, a suspended member's `doctor` reported `no_quorum`,
`too_few_nodes` and more, but not `access_refused`. Commands timed out with `no_quorum`.

**Cause.** A refusal needs a quorum of the validator keys in the home's last head, which a refused home cannot advance.

**Fix.** The observer asks a validator with another key again, under any server key. Such refusals can complete a quorum
in which more than f are authenticated. With fewer, but more than f in all, every condition is unknown. If more than f
validators refuse a command's key or have unknown keys, its timeout names them and has the code `timeout`.

**Test.** `test_refused_home_asserts_no_other_error_after_rotations_of_validator_keys`.

**Cost and limits.** One more probe of each such validator, without a quorum. A command still waits for its timeout,
because unauthenticated refusals must not end it. Validators that have moved look like validators that are down.
