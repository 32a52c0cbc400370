# 773. Ordinary programs got undocumented errors

**Found by** a model that tested the client.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Ranks that saved one model failed with "Directory not empty" | Each renamed its directory | The later ones replace the files | `test_directory_that_another_process_creates_meanwhile_gets_the_adapter` |
| A thread that outlived the main thread got `RuntimeError` | Python had shut the thread pool down | The event loop then does the work itself | `test_thread_submits_after_the_main_thread_has_returned` |
| A relative home was lost after `chdir` | It stayed relative | It is made absolute | `test_relative_home_outlasts_a_change_of_directory` |
| `save` raised `DurabilityError` | Only the command line converted it | It raises `UnavailableError` | `test_failed_fsync_raises_a_documented_error` |
| A command whose standard output was full exited with 1 | The report of that error failed too | It goes to standard error, with status 4 | `test_standard_output_on_a_full_disk_gives_the_status_of_a_temporary_error` |

**Cost.** None.
