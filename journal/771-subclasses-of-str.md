# 771. A subclass of `str` was signed by its name

**Found by** a model that tested the client.

**Symptom.** A `(str, Enum)` key was signed as `Metric.LOSS`. A `numpy.str_` reference raised `TypeError` after the round was reserved.

**Cause.** `str(value)` calls the subclass's `__str__`, and the encoder takes only the exact type.

**Fix.** Arguments and metric names are converted with `str.__str__`.

**Tests.** `test_submit_key_changes_during_a_report_of_metrics`, `test_numbers_are_converted_and_other_values_are_kept`. **Cost.** None.
