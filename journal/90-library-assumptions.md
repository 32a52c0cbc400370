# What the code assumes about its libraries

Each assumption was read against the library's documentation or source, or tried. The versions were OpenSSL 4.0 and 4.1
(`cryptography` 50 and 51), SQLite 3.40, PEFT 0.22 and Python 3.11.

## Mismatches

| Assumption | Source | What is true | Fix |
| --- | --- | --- | --- |
| The order of keys in `adapter_config.json` has no meaning, so the spec sorts them | PEFT `config.py` (`CONFIG_KEYS_WITH_PRESERVED_ORDER`) and `get_pattern_key` | The first matching pattern counts. Sorting `{"q_proj": 4, ".*": 32}` gives `q_proj` the alpha 32 in every global model, with no error. | Only the top level is sorted. A member's other order is refused if it changes a module's alpha; refusing every other order would refuse older PEFT versions, which sort. |
| Equal `init_lora_weights` give equal base weights | PEFT `_pissa_decomposition` | `pissa_niter_N` runs an unseeded `svd_lowrank` at each load, and subtracts the result from the base | Refused for model 0 |
| An upsert needs no conflict target | sqlite.org, `lang_upsert`, in an old and the current edition | Older versions require one for `DO UPDATE`, and Python uses the system's SQLite | A target, and `CASE` in place of `iif`. Not run on an old SQLite. |
| `statvfs` reports the free space | A round on ramfs | A filesystem may report 0 blocks. Every node then refused every shard, and model 0 was never certified. | No size means no limit; `ENOSPC` is handled anyway |
| A `TaskGroup` passes a cancellation on | `asyncio/taskgroups.py` | Not while it also has an error to raise. See below. | `tasks.open_task_group` |
| The core needs `safetensors` | A search for imports | Only tests import it | A development dependency |

The ramfs failure was found only because the test for a missing `O_DIRECT` moved from a mock to a real filesystem.

**The lost cancellation.** One run of the membership test stalled: an aggregator kept reading with a key that it had rotated
away. The first guess was that its workers hold a fixed key, but a rotation replaces the workers. It does so by cancelling
the aggregator, which ends a round by raising inside a task group. If one head shows both the new key and the round's end,
the cancellation arrives while the group waits for its tasks, and is dropped. The old aggregator then starts the next round,
and its successor waits for it for ever. `test_cancellation_at_the_end_of_a_round_is_not_lost` reproduces the drop; the stall
itself was not reproduced. A storage node could lose a SIGTERM in the same way.

## Assumptions that hold

| Assumption | Source |
| --- | --- |
| OpenSSL checks CertificateVerify on both sides, although the verify callback accepts any chain | `tls_process_cert_verify` uses the peer certificate's key and no callback. `test_certificate_without_its_private_key_is_rejected` runs for each side. |
| A client cannot omit its certificate, or use TLS 1.2 | `test_client_without_a_certificate_is_rejected` |
| No session is resumed, which would skip CertificateVerify | `test_session_is_never_resumed` offers the previous session from Python's `ssl` |
| The thread's error queue is empty before each TLS call, as `SSL_get_error` requires, although `cryptography` shares it | Its manual page. The queue was empty after failed AES-GCM and HPKE operations, in both versions. |
| ISA-L takes `(k, rows)` in that order, needs `32 * k * rows` table bytes, and takes any coefficients | `erasure_code.h`. Chunks are multiples of 64 bytes, above each vector routine's minimum. The unit tests compare it with numpy. |
| `open` with `O_DIRECT` may fail with `EINVAL` after it has created the file | Seen on ramfs. The retry has no `O_EXCL`. |
| A node works without `O_DIRECT` | `test_filesystem_without_direct_io_stores_and_serves_a_round`, and mocks for a refusal at the first transfer |
| The lists of compared and ignored config fields are complete | Each field of PEFT's `LoraConfig` is in one, and the defaults are equal. `nora` and `velora_config` leave the base weights and the forward pass as they are. |
| A payload without `__metadata__` loads, and our header parser agrees with `safetensors` | `tests/unit/adapters` and `tests/integrations` use the library and PEFT as oracles |

The order of durable writes (data, `fsync`, rename, `fsync` of the directory, and no retry after a failure) was reread in
`disk/` without a finding. Power loss was tested in journal/72.
