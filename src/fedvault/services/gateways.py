"""The ledger's part in a gateway: who may use it, and which servers it may connect to."""

from collections.abc import Callable, Iterable, Mapping
from typing import Protocol

from fedvault.formats.config import Config, Endpoint
from fedvault.formats.signatures import SigningKey
from fedvault.ledger.config_rules import list_endpoints
from fedvault.ledger.inspector_endpoints import get_inspector_endpoint
from fedvault.network.gateway import Gateway
from fedvault.network.limits import Limits
from fedvault.network.streams import StreamTarget

DEFAULT_GATEWAY_MBIT = 250
# Of the servers on one port, the first of these forwards. A validator's timers should not wait for bulk data.
GATEWAY_ROLES = ("storage", "aggregator", "inspector", "validator")


class LedgerView(Protocol):
    @property
    def config(self) -> Config: ...

    @property
    def round_configs(self) -> Mapping[str, Config]: ...


def format_gateway_rank(key_name: str) -> str:
    return f"{GATEWAY_ROLES.index(key_name.partition('-')[0])}-{key_name}"


class TargetIndex:
    """The servers of `config`, and the removed inspectors that still serve one of `round_configs`."""

    def __init__(self, config: Config, round_configs: Iterable[Config], own_name: str) -> None:
        self._by_key: dict[bytes, list[Endpoint]] = {}
        self._by_name: dict[tuple[str, str], Endpoint] = {}
        entries = [
            (name.removeprefix(f"{member.name}-"), endpoint)
            for member in config.members
            for name, endpoint in list_endpoints(member)
            if endpoint.public_key in config.all_identities
        ]
        for round_config in (*round_configs, config):
            names = round_config.active_inspectors
            entries += [("inspector", get_inspector_endpoint(config, round_config, name)) for name in names]
        for name, endpoint in dict.fromkeys(entries):
            self._by_key.setdefault(endpoint.public_key, []).append(endpoint)
            self._by_name[endpoint.address, name] = endpoint
        validators = config.validator_endpoints
        self._validator = validators.get(own_name) or next(iter(validators.values()))

    def find_target(self, target: StreamTarget) -> Endpoint | None:
        """A client with an outdated config gets some validator, whose epoch proofs verify themselves."""
        if endpoints := self._by_key.get(target.public_key):
            # An aggregator's machines have one key, but not the same slices.
            machines = [item for item in endpoints if item.address == target.address or len(endpoints) == 1]
            return next(iter(machines), None)
        fallback = self._validator if target.server_name == "validator" else None
        return self._by_name.get((target.address, target.server_name), fallback)


def create_gateway(
    key: SigningKey, own_name: str, get_view: Callable[[], LedgerView], mbit: float, limits: Limits
) -> Gateway:
    indexes: dict[tuple[bytes, ...], TargetIndex] = {}

    def find_member(peer_key: bytes) -> str | None:
        config = get_view().config
        identity = config.identities.get(peer_key)
        return identity.organization if identity and identity.organization in config.active_members else None

    def find_target(target: StreamTarget) -> Endpoint | None:
        view = get_view()
        digests = tuple(config.digest for config in (view.config, *view.round_configs.values()))
        if digests not in indexes:
            indexes.clear()
            indexes[digests] = TargetIndex(view.config, view.round_configs.values(), own_name)
        return indexes[digests].find_target(target)

    return Gateway(key, find_member, find_target, mbit * 1e6 / 8, limits)
