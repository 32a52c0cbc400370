"""The bytes that a resumable transfer has in flight, on a simulated link."""

import asyncio

import pytest

from fedvault.remote.windows import transfer_windows
from tests.support.virtual_time import run_in_virtual_time

STRIPE_BYTES, STRIPE_COUNT, WINDOW_STRIPES, ROUND_TRIP = 2**17, 2000, 32, 0.1


@pytest.mark.parametrize("byte_rate", [5e5, 3e6, 12.5e6, 125e6])
def test_windows_fill_the_link_with_about_a_second_of_its_bytes(byte_rate):
    stripes, in_flight, counts, link = [], set(), [], asyncio.Lock()

    async def transfer(window):
        stripes.extend(window)
        in_flight.update(window)
        counts.append(len(in_flight))
        async with link:
            await asyncio.sleep(len(window) * STRIPE_BYTES / byte_rate)
        await asyncio.sleep(ROUND_TRIP)
        in_flight.difference_update(window)

    indexes = range(STRIPE_COUNT)
    windows = [indexes[start : start + WINDOW_STRIPES] for start in indexes[::WINDOW_STRIPES]]
    _, seconds = run_in_virtual_time(transfer_windows(windows, STRIPE_BYTES, 6, transfer))
    assert seconds < 1.05 * STRIPE_COUNT * STRIPE_BYTES / byte_rate + 0.5
    assert stripes == list(range(STRIPE_COUNT))
    assert max(counts) * STRIPE_BYTES < 1.5 * byte_rate + 6 * STRIPE_BYTES
