"""The upgrade of a ledger from version 1 to version 2."""

from msgspec.structs import replace

from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import Code
from fedvault.formats.config import GROUPS, Config
from fedvault.formats.round_records import Revocation
from fedvault.formats.state import RollbackEntry, RoundState
from fedvault.formats.v1 import UpgradeRecord
from fedvault.ledger.access.former_readers import list_reading_members, record_former_readers
from fedvault.ledger.access.group_keys import put_group_keys
from fedvault.ledger.config_rows import find_config
from fedvault.ledger.proposals.governance_changes import get_public_keys
from fedvault.ledger.tables import Table, Tables, build_key
from fedvault.ledger.training.retractions import append_revocation
from fedvault.ledger.transition import Transition


def _find_key_holders(config: Config) -> set[str]:
    """Return the members that read `updates`, or to whose keys one of its generations is wrapped."""
    generations = (key for key in config.group_keys if key.group == "updates")
    reader_keys = {wrapped.reader_key for key in generations for wrapped in key.wrapped_secrets}
    names = {item.name for item in config.members if reader_keys.intersection(get_public_keys(item).values())}
    return names | list_reading_members(config)


def derive_upgrade_record(tables: Tables, current: RoundState) -> UpgradeRecord:
    """Return the only valid upgrade record in the round `current`, and put its revocations into `tables`."""
    rollbacks: list[RollbackEntry] = []
    revocations: set[tuple[int, str, bytes, int]] = set()
    round_state: RoundState | None = current
    config_digests = []
    while round_state:
        config_digests.append(round_state.config_digest)
        revocations.update(
            (entry.revoked_index, entry.member, entry.fingerprint, round_state.number)
            for entry in round_state.updates
            if entry.revoked_index is not None
        )
        if (parent := round_state.parent) is None:
            break
        number = round_state.number - 1
        round_state = tables.get(build_key(Table.ROUND, number), RoundState)
        if round_state and not tables.read_value(build_key(Table.MANIFEST, number)):
            rollbacks.insert(0, RollbackEntry(round_state.end_index or 0, number, parent.round_number))
    link = None
    for ledger_index, member, fingerprint, number in sorted(revocations):
        link = append_revocation(tables, link, ledger_index, Revocation(number, member, fingerprint, ""))
    codes: dict[Code, None] = {}
    past_readers: set[str] = set()
    for digest in dict.fromkeys(config_digests):
        if config := find_config(tables, digest):
            codes[config.storage.code] = None
            if digest != current.config_digest:
                past_readers |= _find_key_holders(config)
    return UpgradeRecord(2, link, tuple(rollbacks), tuple(codes)[1:], tuple(sorted(past_readers)))


def apply_upgrade(transition: Transition, record: UpgradeRecord) -> None:
    """End the epoch, and the round without a model. The next round awaits new generations of both keys."""
    if transition.has_history and record != derive_upgrade_record(transition.tables, transition.state.round):
        raise InvalidInputError(
            "the upgrade record lacks the ledger's readers, codes, revocations and rollbacks"
        )
    config, parent = transition.config, transition.state.round.parent
    put_group_keys(transition.tables, *config.group_keys)
    past_readers = {
        *record.past_readers,
        *_find_key_holders(transition.round_config),
        *_find_key_holders(config),
    }
    config = record_former_readers(config, past_readers, transition.state.round.number)
    codes = (*record.codes, transition.round_config.storage.code)
    config = replace(
        config,
        version=record.version,
        group_keys=tuple(map(config.get_group_key, GROUPS)),
        earlier_codes=tuple(code for code in codes if code != config.storage.code),
    )
    transition.state = replace(
        transition.state,
        pending_keys=(),
        last_revocation=record.last_revocation,
        all_rollbacks=record.rollbacks,
    )
    transition.put_config(config.request_rotation(*GROUPS))
    if parent:
        transition.end_round(parent)
    else:
        # Round 0 has no updates, and cannot end without model 0.
        transition.put_round_config(transition.config)
