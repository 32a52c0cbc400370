"""The changes of a proposal for which a member of several tasks must name the task."""

import pytest

from fedvault.formats import governance as formats
from fedvault.formats.audits import Dispute
from fedvault.governance.task_drafts import depends_on_selected_task


@pytest.mark.parametrize(
    ("change", "expected"),
    [
        (formats.DismissDispute(Dispute("default", "auditor-0", 1, 1)), True),
        (formats.RollBack(0, bytes(32)), True),
        (formats.SetTaskState("default", "paused"), False),
        (formats.SetState("member-00", "suspended"), False),
    ],
)
def test_change_needs_a_named_task_if_its_option_names_none(change, expected):
    assert depends_on_selected_task(change) == expected
