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


def list_entitled_readers(
    config: Config, round_config: Config, key_id: KeyId, is_parent_key: bool
) -> list[Reader]:
    """Return the readers with which an existing generation may be shared.

    Auditors get every generation, and nobody else one of `updates`, because it also opens earlier rounds.
    `is_parent_key` is for the parent model of the round that has `round_config`.
    """
    readers, round_key = list_readers(config, key_id.group), round_config.get_group_key(key_id.group)
    if key_id.group == "models" and (is_parent_key or key_id.generation >= round_key.generation):
        return readers
    return [reader for reader in readers if reader.role == "auditor"]


def list_round_recipients(config: Config, round_config: Config, key_id: KeyId) -> set[bytes]:
    """Return the decryption keys with which the secret of the round that has `round_config` may be shared.

    They belong to the aggregators that neither have nor may get its `updates` generation, `key_id`.
    """
    key = round_config.get_group_key("updates")
    if key.key_id != key_id or key.needs_rotation:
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


def _request_task_rotations(previous: Config, config: Config) -> Config:
    """Both configs select the task.

    A group rotates when a reader, its key or a proposer's key leaves. `updates` also rotates for a new reader
    other than an auditor, because the generation in force opens earlier rounds.
    """
    if config.version > 1 and set(list_proposer_keys(previous)).difference(list_proposer_keys(config)):
        return config.request_rotation(*GROUPS)
    auditor_keys = {auditor.decryption_key for auditor in config.auditors}
    for group in GROUPS:
        before, after = set(list_readers(previous, group)), set(list_readers(config, group))
        left, joined = {item.key for item in before - after}, {item.key for item in after - before}
        if config.version == 1:
            # Version 1 compared only the keys, which were distinct.
            left, joined = left - joined, joined - left
        has_new_reader = joined - auditor_keys or previous.update_readers != config.update_readers
        if left or (group == "updates" and has_new_reader):
            config = config.request_rotation(group)
    return config
