# 891. A reader after a socket error

**Found by** CI, where `test_data_connections_end_with_their_session[server]` failed once with an error of the event loop.

**How it showed.** 24 processes on 4 cores repeated the test for 40 s, and 21 failed: `add_reader` raised "the handler is closed" when a connection's turn came. That
connection then never read again.

**Cause.** uvloop still had a closed poll handle for the descriptor, which it reused. I infer that it closes the handle after a socket error, here the peer's reset.
My first guess, a late connection to the test's relay, was wrong.

**Fix.** The connection calls `remove_reader` first, which deletes such a handle. Its next read then sees the error.

**Tests:** `test_waiting_sender_that_is_reset_before_its_turn_closes` shows it deterministically. The first test passed 1,326 times of 1,326 under that load.

uvloop's source confirms the cause: `UVPoll._fatal_error` runs the reader once, and closes the handle, which the loop keeps if it had a writer. A connection whose last read there gets data instead of the error
also reads no more, until its next ping or write fails.
