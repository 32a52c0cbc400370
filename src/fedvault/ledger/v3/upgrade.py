"""The upgrade of a ledger from version 3 to version 4."""

from msgspec.structs import replace

from fedvault.formats.v3 import Version4UpgradeRecord
from fedvault.ledger.transition import Transition


def apply_upgrade(transition: Transition, record: Version4UpgradeRecord) -> None:
    """End the epoch. Each task's round continues with its updates and its round config."""
    transition.put_config(replace(transition.config, version=4))
