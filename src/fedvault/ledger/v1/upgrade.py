"""The upgrade of a ledger from version 1 to version 2."""

from msgspec.structs import replace

from fedvault.errors import InvalidInputError, UnavailableError
from fedvault.formats.config import GROUPS, Config
from fedvault.formats.records import Record
from fedvault.formats.round_records import RestartRecord
from fedvault.formats.state import RollbackEntry, RoundState
from fedvault.formats.v1 import UpgradeRecord
from fedvault.ledger.group_keys import put_group_keys
from fedvault.ledger.retractions import append_revocation
from fedvault.ledger.tables import Table, Tables, build_key
from fedvault.ledger.transition import Transition, find_config


def check_upgraded(config: Config, record: Record) -> None:
    """Raise UnavailableError if `record` must not enter a new block before the upgrade.

    A validator without a vote log needs its restart record before it can vote for the upgrade.
    """
    if config.version == 1 and not isinstance(record, UpgradeRecord | RestartRecord):
        raise UnavailableError("the ledger has version 1, and takes records once a quorum has upgraded it")


def derive_upgrade_record(tables: Tables, current: RoundState) -> UpgradeRecord:
    """Return the only valid upgrade record in the round `current`, and put its revocations into `tables`."""
    rollbacks: list[RollbackEntry] = []
    revocations: set[tuple[int, str, bytes]] = set()
    round_state: RoundState | None = current
    config_digests = []
    while round_state:
        config_digests.append(round_state.config_digest)
        revocations.update(
            (entry.revoked_index, entry.member, entry.fingerprint)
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
    for revocation in sorted(revocations):
        link = append_revocation(tables, link, *revocation)
    configs = (find_config(tables, digest) for digest in dict.fromkeys(config_digests))
    codes = dict.fromkeys(config.storage.code for config in configs if config)
    return UpgradeRecord(2, link, tuple(rollbacks), tuple(codes)[1:])


def apply_upgrade(transition: Transition, record: UpgradeRecord) -> None:
    """End the epoch, and the round without a model. The next round awaits new generations of both keys."""
    if transition.has_history and record != derive_upgrade_record(transition.tables, transition.state.round):
        raise InvalidInputError("the upgrade record lacks the ledger's codes, revocations and rollbacks")
    config, parent = transition.config, transition.state.round.parent
    put_group_keys(transition.tables, *config.group_keys)
    codes = (*record.codes, transition.round_config.storage.code)
    config = replace(
        config,
        version=record.version,
        group_keys=tuple(map(config.get_group_key, GROUPS)),
        earlier_codes=tuple(code for code in codes if code != config.storage.code),
    )
    transition.state = replace(
        transition.state, pending_keys=(), last_revocation=record.last_revocation, rollbacks=record.rollbacks
    )
    transition.put_config(config.request_rotation(*GROUPS))
    if parent:
        transition.end_round(parent)
    else:
        # Round 0 has no updates, and cannot end without model 0.
        transition.put_round_config(transition.config)
