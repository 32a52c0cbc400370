"""A timeout that a call's earlier step has used up, also with the helper that defers it to an event."""

import asyncio

import pytest

from fedvault.client import api
from fedvault.errors import UnavailableError
from fedvault.runtime.loop import run_event_loop
from fedvault.runtime.tasks import set_stage
from tests.support.deferred_timeouts import defer_timeouts_to_stage


def test_error_names_the_callers_whole_timeout():
    with pytest.raises(UnavailableError, match="timeout after 3600 s"):
        run_event_loop(api.run_with_stage_log(asyncio.sleep(60), 3600, None, 3600))


@pytest.mark.parametrize(("timeout", "elapsed_seconds"), [(0, 0), (0.01, 1)])
def test_timeout_that_an_earlier_step_has_used_up_is_deferred(timeout, elapsed_seconds):
    async def reach_stage():
        await asyncio.sleep(0.05)
        set_stage("uploading")
        await asyncio.Future()

    with defer_timeouts_to_stage("uploading"), pytest.raises(UnavailableError, match="while uploading"):
        run_event_loop(api.run_with_stage_log(reach_stage(), timeout, None, elapsed_seconds))
