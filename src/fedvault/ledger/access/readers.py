"""Who reads each group, which generations of its key they may have, and when a change rotates it."""

from typing import NamedTuple

from fedvault.formats.config import GROUPS, Config, Group, KeyId, Role


class Reader(NamedTuple):
    """A party that reads a group. `name` is that of its Identity, and `key` its decryption key."""

    role: Role
    name: str
    key: bytes


def list_readers(config: Config, group: Group) -> list[Reader]:
    aggregators = config.active_aggregators.items()
    readers = [Reader("aggregator", f"{name}-aggregator", item.decryption_key) for name, item in aggregators]
    auditors = [item for item in config.auditors if item.state == "active"]
    readers += [Reader("auditor", item.name, item.decryption_key) for item in auditors]
    if group == "models" or config.update_readers == "members":
        readers += [Reader("member", name, item.decryption_key) for name, item in config.trainers.items()]
    return readers


def list_reader_keys(config: Config, group: Group) -> list[bytes]:
    """Return the distinct decryption keys to which a new generation is wrapped, in order."""
    return list(dict.fromkeys(reader.key for reader in list_readers(config, group)))


def list_proposer_keys(config: Config) -> list[bytes]:
    """Return the signing keys whose holders can choose, and so know, the secret of a new generation."""
    return [item.endpoint.public_key for item in config.active_aggregators.values()]


def _reads_final_model(last_config: Config, reader: Reader) -> bool:
    """`last_config` is that of the finish. Only `default` can gain a trainer afterwards.

    The voters alone admit one, so that counts as the participants' approval only if they are the same.
    """
    if reader.role != "member":
        return reader.role == "auditor"
    member = last_config.members_by_name.get(reader.name)
    was_trainer = member is not None and "trainer" in member.roles
    return was_trainer or last_config.trainers.keys() == last_config.voters.keys()


def list_entitled_readers(
    config: Config, round_config: Config, key_id: KeyId, is_parent_key: bool
) -> list[Reader]:
    """Return the readers with which an existing generation may be shared.

    Auditors get every generation, and nobody else one of `updates`, because it also opens earlier rounds.
    `is_parent_key` is for the parent model of the round that has `round_config`, or for the final model.
    """
    readers, round_key = list_readers(config, key_id.group), round_config.get_group_key(key_id.group)
    if key_id.group == "models" and (is_parent_key or key_id.generation >= round_key.generation):
        is_finished = round_config.task.state == "finished"
        return [reader for reader in readers if not is_finished or _reads_final_model(round_config, reader)]
    return [reader for reader in readers if reader.role == "auditor"]


def list_round_recipients(config: Config, round_config: Config, key_id: KeyId) -> set[bytes]:
    """Return the decryption keys with which the secret of the round that has `round_config` may be shared.

    They belong to the aggregators that neither have nor may get its `updates` generation, `key_id`.
    """
    key = round_config.get_group_key("updates")
    if key.key_id != key_id or key.needs_rotation or round_config.task.state == "finished":
        return set()
    return {item.decryption_key for item in config.active_aggregators.values()}.difference(
        (item.reader_key for item in key.wrapped_secrets),
        (item.key for item in list_entitled_readers(config, round_config, key_id, is_parent_key=False)),
    )


def list_recipients_by_round(
    config: Config, round_config: Config, round_number: int, key_id: KeyId, is_parent_key: bool
) -> dict[int | None, set[bytes]]:
    """Return the decryption keys with which each secret of `key_id` may be shared during `round_number`.

    As in `WrappedSecret.round_number`, None denotes the generation's own secret.
    """
    return {
        None: {reader.key for reader in list_entitled_readers(config, round_config, key_id, is_parent_key)},
        round_number: list_round_recipients(config, round_config, key_id),
    }


def request_due_rotations(previous: Config, config: Config) -> Config:
    """Return `config`, which replaces `previous`, with the rotations that each task's readers require."""
    return config.map_tasks(
        lambda item: (
            _request_task_rotations(previous.for_task(item.task.name), item)
            if item.task.name in previous.task_names
            else item
        )
    )


def list_left_groups(previous: Config, config: Config) -> list[Group]:
    """Return the groups that a reader, its key or a proposer's key has left. Both configs select the task."""
    if config.version > 1 and set(list_proposer_keys(previous)).difference(list_proposer_keys(config)):
        return list(GROUPS)
    return [group for group in GROUPS if _subtract_readers(previous, config, group)]


def _subtract_readers(config: Config, other: Config, group: Group) -> set[bytes]:
    """Return the keys of the readers that only `config` has. Version 1 compared only the keys."""
    keys = {item.key for item in set(list_readers(config, group)).difference(list_readers(other, group))}
    return keys if config.version > 1 else keys.difference(list_reader_keys(other, group))


def _request_task_rotations(previous: Config, config: Config) -> Config:
    """`updates` also rotates for a new reader other than an auditor, because it opens earlier rounds."""
    auditor_keys = {auditor.decryption_key for auditor in config.auditors}
    has_new_reader = _subtract_readers(config, previous, "updates") - auditor_keys
    config = config.request_rotation(*list_left_groups(previous, config))
    if has_new_reader or previous.update_readers != config.update_readers:
        return config.request_rotation("updates")
    return config
