"""The upgrade of a ledger from version 2 to version 3."""

from msgspec.structs import replace

from fedvault.formats.v2 import Version3UpgradeRecord
from fedvault.ledger.proposals.auditor_access import record_upgrade_config
from fedvault.ledger.proposals.executions import record_upgrade
from fedvault.ledger.proposals.governance_changes import record_stored_code
from fedvault.ledger.transition import Transition


def apply_upgrade(transition: Transition, record: Version3UpgradeRecord) -> None:
    """End the epoch. Each task's round continues with its updates and its round config."""
    record_upgrade(transition.tables, transition.ledger_index)
    config = record_stored_code(transition.config, transition.round_config)
    transition.put_config(replace(config, version=3))
    record_upgrade_config(transition)
