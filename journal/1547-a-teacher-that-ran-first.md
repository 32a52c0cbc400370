# 1547. A teacher that ran first

**Found by** a model that tested the Flower integration.

**Symptom.** If a frozen teacher with the received weights ran outside `torch.no_grad`, a wrong student was certified, and a correct student's slow weights stayed behind.

**Cause.** The first `PeftModel` that passed the checks counted as the trained one.

**Fix.** A later trainable model replaces a frozen one. A call is refused if one model failed the checks, and the one that passed was not trained.

**Tests.** `test_copies_follow_each_parent_if_a_frozen_teacher_runs_first`, `test_frozen_teacher_does_not_pass_the_checks_for_a_wrong_student`.

**Cost.** A client with a frozen teacher has both models checked in each call.

**Open.** A teacher that is neither frozen nor under `torch.no_grad` still ends the search: `test_wrong_student_of_a_teacher_with_gradients_is_refused`.
Refusing each call whose observed model is unchanged would refuse the correct clients of that form. Searching on would keep the global hook in each compiled model's trace, and could select a personal model. Neither was implemented.
