"""The garbage collector can release a buffer between any two lines of `BufferPool.allocate`."""

import sys

import pytest

from fedvault.runtime.buffers import HUGE_PAGE_BYTES, BufferPool


@pytest.mark.parametrize("line_index", range(16))
def test_release_during_an_allocation_loses_and_shares_no_buffer(line_index):
    pool = BufferPool(HUGE_PAGE_BYTES)
    views, lines = [pool.allocate(HUGE_PAGE_BYTES)], []
    pool.preallocate_buffer(HUGE_PAGE_BYTES)

    def trace_lines(frame, event, argument):
        if frame.f_code is not BufferPool.allocate.__code__:
            return None
        lines.append(event)
        if len(lines) > line_index:
            views.clear()
        return trace_lines

    previous_trace = sys.gettrace()
    sys.settrace(trace_lines)
    try:
        first = pool.allocate(HUGE_PAGE_BYTES)
    finally:
        sys.settrace(previous_trace)
    views.clear()
    second = pool.allocate(HUGE_PAGE_BYTES)
    first[0], second[0] = 1, 2
    assert (first[0], pool.used_bytes) == (1, 2 * HUGE_PAGE_BYTES)
