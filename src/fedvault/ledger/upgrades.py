"""The records that move a ledger of an earlier version to LEDGER_VERSION, one version at a time."""

from fedvault.errors import UnavailableError
from fedvault.formats.config import LEDGER_VERSION, Config
from fedvault.formats.records import UPGRADE_TYPES, Record
from fedvault.formats.round_records import RestartRecord
from fedvault.formats.v2 import Version3UpgradeRecord
from fedvault.formats.v3 import Version4UpgradeRecord
from fedvault.ledger.heads import ChainHead
from fedvault.ledger.tables import Tables
from fedvault.ledger.v1.upgrade import derive_upgrade_record

_UPGRADES: dict[int, Record] = {2: Version3UpgradeRecord(), 3: Version4UpgradeRecord()}


def check_upgraded(config: Config, record: Record) -> None:
    """Raise UnavailableError if `record` must not enter a new block before the last upgrade.

    A validator without a vote log needs its restart record before it can vote for an upgrade.
    """
    if config.version < LEDGER_VERSION and not isinstance(record, (*UPGRADE_TYPES, RestartRecord)):
        raise UnavailableError(
            f"the ledger has version {config.version}, and takes records once a quorum has upgraded it"
        )


def find_next_upgrade(head: ChainHead, tables: Tables) -> Record | None:
    """Return the only valid upgrade record after `head`, or None if it has LEDGER_VERSION."""
    if head.config.version == 1:
        return derive_upgrade_record(tables, head.state.round)
    return _UPGRADES.get(head.config.version)
