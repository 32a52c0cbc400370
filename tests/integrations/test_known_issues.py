"""Expected failures that need the extras. tests/known_issues has the others."""

import pytest

pytest.importorskip("peft")


from tests.integrations.trainers import create_compiled_trainer, save_compiled_checkpoint
from tests.known_issues.support import KnownIssueError, known_issue


@known_issue
def test_trainer_of_a_compiled_model_resumes_with_add_callback(create_task, tmp_path):
    task = create_task(steps=4, last_round=1)
    save_compiled_checkpoint(task, tmp_path)
    with task.run_responding_peers():
        try:
            create_compiled_trainer(task, tmp_path, is_added_later=True).train(resume_from_checkpoint=True)
        except ValueError as error:
            assert "checkpoint index" in str(error)
            raise KnownIssueError("the Trainer expects the checkpoint of a whole model") from error
