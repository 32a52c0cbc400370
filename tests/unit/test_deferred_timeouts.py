"""The helper that starts a client's timeout at an event."""

import asyncio

import pytest

from fedvault.client import api
from fedvault.errors import UnavailableError
from fedvault.runtime.loop import run_event_loop
from fedvault.runtime.tasks import set_stage
from tests.support.deferred_timeouts import defer_timeouts_to_stage


def test_timeout_that_an_earlier_step_has_used_up_is_deferred():
    async def reach_stage():
        await asyncio.sleep(0.05)
        set_stage("uploading")
        await asyncio.Future()

    with defer_timeouts_to_stage("uploading"), pytest.raises(UnavailableError, match="while uploading"):
        run_event_loop(api.run_with_stage_log(reach_stage(), 0, None))
