import asyncio

from fedvault.services.storage import read_window
from fedvault.services.storage.read_window import ReadWindow, WindowBuffers

CHUNK_BYTES = 260_000


def record_windows(window, slow_source_count):
    for _ in range(20):
        for index in range(9):
            window.record_read(3.0 if index < slow_source_count else 0.01)


def test_window_follows_the_median_latency(clock):
    window = ReadWindow(clock.read_time)
    assert window.get_chunk_count(CHUNK_BYTES) == 2
    record_windows(window, slow_source_count=4)
    assert window.get_chunk_count(CHUNK_BYTES) == 8
    record_windows(window, slow_source_count=9)
    assert window.get_chunk_count(CHUNK_BYTES) == 2
    assert window.get_chunk_count(2**22) == 1


def test_window_starts_small_after_a_pause(clock):
    window = ReadWindow(clock.read_time)
    record_windows(window, slow_source_count=0)
    clock.now += read_window.IDLE_RESET_SECONDS
    assert window.get_chunk_count(CHUNK_BYTES) == 2


def test_second_reader_is_admitted_only_at_full_size(clock):
    async def count_readers():
        window, readers, release = ReadWindow(clock.read_time), [], asyncio.Event()

        async def read_blob():
            async with window.hold_reader_slot():
                readers.append(None)
                await release.wait()

        tasks, counts = [asyncio.create_task(read_blob()) for _ in range(4)], []
        for step in (lambda: None, lambda: record_windows(window, 0), release.set):
            step()
            for _ in range(20):
                await asyncio.sleep(0)
            counts.append(len(readers))
        await asyncio.gather(*tasks)
        return counts

    assert asyncio.run(count_readers()) == [1, 2, 4]


def test_windows_of_every_size_reuse_one_buffer():
    buffers = WindowBuffers(10)
    buffers.allocate(10 * CHUNK_BYTES)[:4] = b"used"
    for chunk_count in range(1, 9):
        buffer = buffers.allocate(chunk_count * 10 * CHUNK_BYTES)
        assert (len(buffer), bytes(buffer[:4])) == (chunk_count * 10 * CHUNK_BYTES, b"used")
        del buffer
