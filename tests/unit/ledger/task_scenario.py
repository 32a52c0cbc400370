"""A ledger in memory with a second task."""

from tests.support.governance import build_task_creation
from tests.support.ledger_scenario import Scenario

TASK = "second"
PARTICIPANTS = [f"member-{index:02}" for index in (3, 4, 5, 6)]


class TaskScenario(Scenario):
    """A ledger with two tasks, which are both in round 1."""

    def __init__(self):
        super().__init__()
        self.commit_changes(build_task_creation(self.ledger.head, TASK, PARTICIPANTS))
        self.consortium.run_round(self.ledger, TASK)

    @property
    def task_head(self):
        return self.ledger.head.for_task(TASK)

    def close_task_round(self):
        consortium = self.consortium
        self.commit(*(consortium.create_update(self.task_head, member) for member in PARTICIPANTS))
        self.commit(consortium.create_close(self.task_head))
