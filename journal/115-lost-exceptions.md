# Exceptions that nobody saw

## Problem

Under conda-forge's Python 3.15.1, `test_addresses` of release 0.1 ended at its 120 s timeout and printed no other error.
`socket.TCP_NOTSENT_LOWAT` does not exist there. The connect task caught three exception types, `AttributeError` was not
one, and the connection kept a reference to the failed task. asyncio logs an exception only when its task is destroyed.

I checked every name of `os`, `socket`, `mmap`, `signal`, `fcntl`, `errno`, `time` and `sqlite3` that the source uses
against that interpreter. Two are missing: that one and `os.memfd_create`. Both now take one path on every interpreter:
the number 25, and libc's function. `.ci/run conda` runs real rounds and a replay.

## The rest of the kind

Reading every place that starts a task or thread gave these:

| Place | Before | Test that failed on 0.1 |
| --- | --- | --- |
| Connecting | "no reply within the timeout" | `test_bug_while_connecting_fails_the_call_and_is_logged` |
| Loading other keys after a refusal | The connection closed without failing its calls | `test_bug_while_loading_other_keys_fails_the_call_and_is_logged` |
| The authorization before a deferred reply | No reply | `test_bug_before_a_deferred_reply_fails_the_call_and_is_logged` |
| Tasks that are stored and never awaited, such as the monitor's ledger follower | Logged late or never | `test_failure_of_a_background_task_is_logged_while_it_is_referenced`, with `create_task` |
| `cancel_tasks` | Marked every exception as retrieved | `test_only_an_unexpected_failure_of_a_discarded_task_is_logged` |

## Options

- A task factory that logs every failed task would need no change at the call sites. It cannot know whether a caller will
  handle the exception, so ordinary refusals would print tracebacks. Not built.
- Task groups everywhere would end a whole client for a failed warm-up connection. Not built.
- **Chosen:** `start_background_task` for tasks that nobody awaits; `cancel_tasks` reports what is neither a
  `FedvaultError` nor of the type that is already propagating; a connection closes on any exception.

## The protocol name

A client retries every transport failure until its timeout, so a TLS alert about `fedvault/2` would reach a user of 0.1
only as "timeout while waiting for a validator". The server therefore completes the handshake for any `fedvault/N`, parses
nothing, and sends one `invalid_input` frame that names both versions. A client of this release gives the alert of a 0.1
server the same code. As for any refusal, f + 1 validators must agree, so a liar cannot end a command with it.
