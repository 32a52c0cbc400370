# Bugs and traps in the transport, and how each was found

| Fault | Found by | Fix, and its test |
| --- | --- | --- |
| Each of a key's 64 connections could hold a 16 MiB incomplete message, 32 MiB of unsent replies and 2 MiB of unaccepted body: gigabytes for one faulty member. | Multiplying the limits | One 48 MiB budget per key. `test_incomplete_messages_are_bounded_per_key` |
| A failed call formed a cycle (future, exception, traceback, frame) that kept the caller's buffers alive until a garbage collection. Pooled buffers return when their last reference dies. | Review against the buffer pool's contract | Clear the local variable. `test_failed_call_frees_its_buffer_without_garbage_collection` |
| A process that stalled longer than the connect timeout marked a healthy peer as down. The first fix, asking the socket after the timeout, still failed its test: the timeout could expire before uvloop's `sock_connect` had sent the SYN. | Review, then the new test | Connect directly, and let the socket's state decide. `test_stalled_client_does_not_mistake_its_own_delay_for_a_connect_timeout` |
| A kept connection could exceed the AES-GCM usage limit of its keys, and the binding has no key update. | Review against RFC 8446 section 5.5 | Close after 256 GiB. `test_connection_is_replaced_at_the_usage_limit_of_its_keys` |
| The certificate's serial number was 0, which RFC 5280 forbids. | A warning when a test parsed it with `cryptography.x509` | Serial number 1 |
| A coroutine that is cancelled before its first step never runs its `finally`, so a request and its cancellation in one record would leak the handler's buffer. | Anticipated | Cancel one iteration later. `test_handler_cancelled_in_the_same_record_still_runs_its_cleanup` |

Fuzzing (12,000 seeded streams into the parser, and 500 sequences of arbitrary frames into a live server or client)
found no fault in the transport. Its one report, a leaked buffer, was a bug in the test's own service.

To check the tests, 11 faults were planted one at a time: no key pinning, no client certificate required, no
authorization per request, none before a deferred reply, a buffer left attached after cancellation, immediate task
cancellation, the reference cycle, leaked window bytes on each side, no body length check, and the connect timeout.
Each made a test fail. The last proves nothing by itself, since that test was still failing at the time; it failed
before the final fix and passes after it.

## Known limits

- A flood of connections that never finish the handshake evicts honest handshakes once 512 are pending. Established
  connections are not evicted. There is no limit per source address.
- The 48 MiB budget is per key, so 13 faulty members with 7 keys each can make one node hold 4.3 GiB (journal/92).
- The usage limit fails the calls in flight once per 256 GiB, with a retryable error.
