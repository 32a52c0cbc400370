"""The keys that a member has held during a round. Their signatures for it stay evidence (journal/534).

The round's config has the only key, unless the member has replaced it. A row then has all of them.
"""

from collections.abc import Sequence
from typing import Literal, TypeAlias, get_args

from fedvault.formats.config import Config, Member
from fedvault.formats.round_ids import RoundId
from fedvault.ledger.tables import Table, Tables, build_key

KeyName: TypeAlias = Literal["submit", "aggregator"]

# Evidence that names no key is checked against this many of a round's keys.
MAX_KEYS_PER_ROUND = 20


def find_signing_key(member: Member | None, key_name: KeyName) -> bytes | None:
    if member is None or key_name == "submit":
        return member.submit_key if member else None
    return member.aggregator.endpoint.public_key if member.aggregator else None


def _build_row_key(round_id: RoundId, name: str, key_name: KeyName) -> bytes:
    return build_key(Table.ROUND_KEYS, round_id, f"{key_name}/{name}")


def read_round_keys(tables: Tables, round_id: RoundId, name: str, key_name: KeyName) -> list[bytes]:
    """Return no key if the member has replaced none during the round."""
    return tables.get(_build_row_key(round_id, name, key_name), list[bytes]) or []


def record_replaced_keys(
    tables: Tables, round_ids: Sequence[RoundId], previous: Config, config: Config
) -> None:
    """Add the keys in which `config` differs from `previous` to the current rounds `round_ids`."""
    for member in previous.members:
        if (successor := config.members_by_name.get(member.name)) is member:
            continue
        for key_name in get_args(KeyName):
            old_key, new_key = find_signing_key(member, key_name), find_signing_key(successor, key_name)
            for round_id in round_ids if old_key != new_key else ():
                keys = [*read_round_keys(tables, round_id, member.name, key_name), old_key, new_key]
                distinct_keys = list(dict.fromkeys(filter(None, keys)))
                tables.put(_build_row_key(round_id, member.name, key_name), distinct_keys)
