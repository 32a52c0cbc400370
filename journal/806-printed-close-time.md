# 806. A printed close time selected the previous model

**Found by** a model that tested the client.

**Symptom.** `--until` with the time that `model list` shows for model 2 omitted model 2, and `--at` gave model 1.

**Cause.** The printed time has no fraction, and was parsed as the start of its second.

**Fix.** A time of day without a fraction is that whole second, as a date is the whole day.

**Tests.** `test_formatted_time_parses_back_to_a_period_that_includes_it`, `test_printed_close_time_selects_its_round`. **Cost.** None.
