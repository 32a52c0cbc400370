"""The records that only blocks of ledger version 3 have."""

from typing import TypeAlias

from fedvault.formats.encoding import Struct


class Version4UpgradeRecord(Struct, frozen=True, tag="upgrade_4"):
    """The last record of version 3. It needs no signature: only validators that know version 4 commit it."""


Version3Record: TypeAlias = Version4UpgradeRecord
