"""The records that only blocks of ledger version 2 have."""

from typing import TypeAlias

from fedvault.formats.encoding import Struct


class Version3UpgradeRecord(Struct, frozen=True, tag="upgrade_3"):
    """The last record of version 2. It needs no signature: only validators that know version 3 commit it."""


Version2Record: TypeAlias = Version3UpgradeRecord
