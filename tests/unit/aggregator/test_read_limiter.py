import asyncio

import pytest
from fedvault.services.aggregator.read_limiter import ReadLimiter

from fedvault.services.aggregator import read_limiter


async def count_concurrent_reads(limiter, read_count):
    running, counts = set(), []

    async def read(index):
        async with limiter.reserve_permit():
            running.add(index)
            await asyncio.sleep(0)
            counts.append(len(running))
            running.remove(index)

    await asyncio.gather(*map(read, range(read_count)))
    return max(counts)


@pytest.mark.parametrize(("update_bytes", "expected"), [(10**4, 9), (60 * 10**6, 2), (600 * 10**6, 2)])
def test_concurrent_reads_are_bounded_by_their_bytes(update_bytes, expected):
    assert asyncio.run(count_concurrent_reads(ReadLimiter(update_bytes), 9)) == expected


def test_stalled_read_releases_its_permit_exactly_once(monkeypatch):
    monkeypatch.setattr(read_limiter, "STALL_SECONDS", 0.2)
    monkeypatch.setattr(read_limiter, "STALL_BYTES_PER_SECOND", float("inf"))

    async def run_reads():
        limiter = ReadLimiter(60 * 10**6)
        async with (
            asyncio.timeout(30),
            limiter.reserve_permit(),
            limiter.reserve_permit(),
            limiter.reserve_permit(),
        ):
            pass
        return await count_concurrent_reads(limiter, 9)

    assert asyncio.run(run_reads()) == 2
