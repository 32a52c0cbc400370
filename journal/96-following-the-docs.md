# Following the docs as a new user

The tests were written by those who knew the code, so they could not show where a newcomer stops. A model installed the
wheel in a fresh environment and, before it had read the source, followed the docs as a member's engineer, an operator and
an auditor: about 250 commands and 40 API calls, with the usual mistakes. Exit statuses, error codes and JSON fields were
compared with the public interface. All three tasks could be finished, and no command printed a traceback.

## Found and fixed
| Step | What happened | Fix |
| --- | --- | --- |
| The poisoned-update runbook, 4 members | `--suspend` added `min_updates = 1`: 3 active members give f = 0. The next round could close with one input, and its model, which every member reads, would be that member's update | The default is all active members when there are under 4 |
| `keys sync --watch --timeout 2` | Ran for ever | A given `--timeout` ends it |
| `submit_update(adapter, parent=model)` | "adapter has type Model", which blames the wrong argument | `parent` takes a `Model` |
| `fedvault --home DIR round show` | "Did you mean '--help'?" | Says that the option follows the subcommand |
| `--home ./cluster` | A missing `identity.json` | Says which directories are homes |
| `model get --round 1` during round 1 | "round 1 has no model", as if final | Names `--wait`, or the current round |
| A suspended member's `submit` | "public_key=... is not authorized" | Lists the causes. The server cannot tell which: it looks up only authorized keys |

The first was visible only because `governance approve` prints every derived change. The unit tests of derived thresholds
used 7 members, where f stays above 0. A majority, 2 of 3, was rejected: each of the two could subtract its own update from
the mean. The cost of 3 of 3 is that one absent member stalls the rounds of so small a consortium.

## Surprising, but kept and documented
- `model get --wait` without `--round` returns the current parent at once. Waiting for the open round instead would race with
  that round's end, and would hang a script that waits for model 0 after `cluster start --no-wait`.
- Repeating a `submit` after `revoke` prints the old certificate. A retry must get the same answer; the revocation stands.

## Left as found
- An API argument of the wrong type, such as `reason=None` or `timeout="3"`, raises Python's own `AttributeError` or
  `TypeError`. Nothing is sent.
- `cluster start --json` lists as `started` also the selected processes that were already running.
- Four members with one storage node each need `parity_shards` below its default of 4. The error names the key.

## Files as people save them
Of 30 variants of an `adapter_config.json`, 19 gave the original's certificate. The other 11 are invalid JSON or have another
value, and each refusal names the position or the field. Of 29 variants of a TOML configuration, 13 differ only in form and
gave the same summary, 9 change the consortium's name and showed it, and 7 were refused with the position or the key. None
was misread, and none crashed.
