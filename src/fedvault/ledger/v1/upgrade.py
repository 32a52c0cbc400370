"""The upgrade of a ledger from version 1 to version 2."""

from msgspec.structs import replace

from fedvault.errors import UnavailableError
from fedvault.formats.config import GROUPS, Config
from fedvault.formats.records import Record
from fedvault.formats.round_records import RestartRecord
from fedvault.formats.v1 import UpgradeRecord
from fedvault.ledger.group_keys import put_group_keys
from fedvault.ledger.transition import Transition


def check_upgraded(config: Config, record: Record) -> None:
    """Raise UnavailableError if `record` must not enter a new block before the upgrade.

    A validator without a vote log needs its restart record before it can vote for the upgrade.
    """
    if config.version == 1 and not isinstance(record, UpgradeRecord | RestartRecord):
        raise UnavailableError("the ledger has version 1, and takes records once a quorum has upgraded it")


def apply_upgrade(transition: Transition, record: UpgradeRecord) -> None:
    """End the epoch, and the round without a model. The next round awaits new generations of both keys."""
    config, parent = transition.config, transition.state.round.parent
    put_group_keys(transition.tables, *config.group_keys)
    config = replace(config, version=record.version, group_keys=tuple(map(config.get_group_key, GROUPS)))
    transition.state = replace(transition.state, pending_keys=())
    transition.put_config(config.request_rotation(*GROUPS))
    if parent:
        transition.end_round(parent)
    else:
        # Round 0 has no updates, and cannot end without model 0.
        transition.put_round_config(transition.config)
