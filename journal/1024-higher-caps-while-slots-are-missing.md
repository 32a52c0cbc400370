# 1024. Higher caps needed no RISK line while slots were missing

Revises [932](932-less-parity-while-slots-are-missing.md). **Found by** a model that tested that change.

**Symptom.** With one member's nodes lost, a proposal raised both caps without `--accept-risks`. Once the nodes had returned, a blob survived one member's loss instead of two.

**Cause.** The new caps were compared with what the old ones gave on the remaining nodes.

**Fix.** While slots are missing, the ledger also compares what both settings give without missing slots.

**Test:** `test_higher_caps_are_a_risk_although_lost_nodes_hide_the_decrease`.
