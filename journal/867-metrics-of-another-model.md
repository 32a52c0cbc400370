# 867. Metrics of another model

**Found by** a model that tested the connectors.

**How it showed.** A Flower client with another `lora_alpha` signed a permanent metric before it was refused. With BatchNorm, metrics and the final model had the member's own statistics.

**Cause.** Only Flower's training call was observed, and only parameters were compared.

**Fix.** The evaluation is observed too. If it runs no `PeftModel`, its report waits for a training call that passes. Running statistics are compared with the checkpoint, and the callback refuses a step that changes them.

**Test:** `test_refused_client_signs_no_metric`, `test_running_statistics_that_training_changes_are_refused`.
