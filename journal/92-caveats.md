# Warnings and caveats

The question for each warning, caveat and option: does it cover for a wrong result, a loss or a leak under default settings?

## It did

| Caveat | What it covered | Fix |
| --- | --- | --- |
| "Unknown fields are ignored, with a warning" | A member on a later PEFT could enable a new method, and be averaged as plain LoRA. If the spec had the field and the member's older PEFT dropped it, there was not even a warning. | Unknown fields must match. Only a number or string that one side lacks is ignored: PEFT writes such parameters while their method is off, as with `qalora_group_size`. Refusing those too would refuse every member that upgrades. |
| "The copy in `HOME/pending-updates` is deleted when the round has ended" | With `~/north` as the home, the client expanded `~` and the integration did not. The plaintext went to `./~/north`, where a restart from another directory did not find it. A kill during the write left a temporary copy for ever. | The path comes from the client's home, and temporary copies are deleted with the others |
| "A reader refuses a version that it does not know" | A validator discarded an intact vote log of another version. A downgrade at more than f members would have halted the ledger. | It refuses to start, and keeps the log |

## It does not

| Caveat | Why |
| --- | --- |
| The pending update is plaintext | It is the member's own, in a directory of mode 0700, beside the key that decrypts it from the store. Encrypting it under that key would protect nothing. |
| 48 MiB of buffers per key | A member with 4 nodes has up to 7 keys, so 13 faulty members can make a server hold 4.3 GiB. That can cost a restart, and no result. A budget for the whole server would let them fill it and block the honest validators' blocks, which is worse. They are authenticated, and can be removed. |
| A mapping of tensors has no config; Flower's arrays have no names | The information does not exist. The Transformers callback checks the live config, and Flower's names are a required argument. |
| `skip_checks`, `validator recover --absent`, `monitor --listen` | Off by default |
| A bundle holds plaintext | That is its purpose. Only readers of updates can make one, and it has mode 0700. |
| A late update is discarded with a warning | Promise 5. It derives from an outdated model. |
| Collection skips the trash on a full disk | The file is already known to be uncertified or copied |
| A former reader that misuses its storage node's key reads the rest of the current round | It was a reader when that round opened, and a round keeps its keys. Suspending the member ends it at once. |
| A repair read is not verified at its source | The repairer compares each rebuilt chunk with the certified table, and so does the new holder. Only an assigned shard is served so ([19](19-review-of-the-speed-and-repair-changes.md)). |
| A mirror is not trusted, and its pieces have no chunk hashes | No byte is released before the model's fingerprint matches |
| `storage status` has no proof; a node that rebuilds a challenged shard is not detected | No read, repair or deletion depends on the first. The second is a lying holder, which promise 1 counts. |
| The API does not check the items of a container argument | Tensors and their names have their own checks before anything is signed |
