"""The description of a test network, and the links and round trips that it gives a consortium."""

import random
import tomllib
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated, Any

import msgspec
from msgspec import Meta

from fedvault.errors import InvalidInputError
from fedvault.formats.config import Document

# IPv4, and TCP with timestamps. A link's limit also counts the Ethernet header.
PACKET_HEADER_BYTES, FRAME_HEADER_BYTES = 52, 14
MAX_LINK_MBIT = 100_000.0

_Rate = Annotated[float, Meta(ge=1, le=MAX_LINK_MBIT)]
_Milliseconds = Annotated[float, Meta(ge=0, le=10_000)]


class LinkOverride(Document, frozen=True):
    up_mbit: _Rate | None = None
    down_mbit: _Rate | None = None


class Profile(Document, frozen=True):
    """A network for any number of members. The defaults are `equal`; docs/benchmark.md lists the keys."""

    link_mbit: _Rate = 1000.0
    scale: Annotated[int, Meta(ge=1, le=1000)] = 4
    slow_fraction: Annotated[float, Meta(ge=0, le=1)] = 0.0
    slow_mbit: tuple[_Rate, _Rate] = (100.0, 500.0)
    seed: int = 0
    round_trip_ms: tuple[_Milliseconds, _Milliseconds] = (20.0, 90.0)
    region_round_trip_ms: _Milliseconds = 2.0
    loss_percent: Annotated[float, Meta(ge=0, le=50)] = 0.01
    mtu: Annotated[int, Meta(ge=576, le=65_000)] = 15_000
    queue_ms: _Milliseconds = 50.0
    congestion_control: Annotated[str, Meta(pattern="^[a-z0-9_]{1,15}$")] | None = None
    max_receive_buffer_bytes: Annotated[int, Meta(ge=2**17, le=2**30)] | None = None
    links: dict[str, LinkOverride] = msgspec.field(default_factory=dict)


# A connection's window does not scale, so a scaled link hides what limits a stock host.
_STOCK = {"scale": 1, "mtu": 1500, "congestion_control": "cubic", "max_receive_buffer_bytes": 6 * 2**20}
_BUILT_IN_PROFILES: dict[str, dict[str, Any]] = {
    "stock": _STOCK,
    "tuned": _STOCK | {"congestion_control": "bbr"},
    "jumbo": {"scale": 1, "mtu": 60_000, "congestion_control": "bbr"},
    "equal": {},
    "uneven": {"slow_fraction": 0.5},
}


def _read_table(name: str) -> dict[str, Any]:
    if name in _BUILT_IN_PROFILES:
        return _BUILT_IN_PROFILES[name]
    return tomllib.loads(Path(name).read_text("utf-8-sig"))


def load_profile(name: str, **overrides: object) -> Profile:
    """Return the profile `name`, with the `overrides` that are not None.

    `name` is a built-in profile or a TOML file, or several joined by "+", of which the later take precedence.
    """
    try:
        table: dict[str, Any] = {}
        for part in [name] if Path(name).is_file() else name.split("+"):
            table |= _read_table(part)
        table |= {key: value for key, value in overrides.items() if value is not None}
        return msgspec.convert(table, Profile)
    except OSError as error:
        raise InvalidInputError(
            f"network={name!r}: {error.strerror}; expected {', '.join(_BUILT_IN_PROFILES)} or a TOML file"
        ) from error
    except (ValueError, RecursionError, msgspec.ValidationError) as error:
        raise InvalidInputError(f"network={name!r}: {error}") from error


@dataclass(frozen=True)
class Link:
    """One host's access link. The rates are already divided by the scale."""

    region: str
    up_mbit: float
    down_mbit: float


@dataclass(frozen=True)
class Topology:
    """A profile applied to named hosts. `aggregator_hosts` has the separate aggregator machines by member."""

    profile: Profile
    links: dict[str, Link]
    aggregator_hosts: Mapping[str, Sequence[str]] = field(default_factory=dict)

    def compute_round_trips(self, host: str) -> dict[str, float]:
        """Return the seconds from `host` to each host and back. The regions lie on a line, in name order."""
        regions = sorted({link.region for link in self.links.values()})
        own_index, (near_ms, far_ms) = regions.index(self.links[host].region), self.profile.round_trip_ms
        step_ms = (far_ms - near_ms) / max(1, len(regions) - 2)
        milliseconds = {
            region: near_ms + (abs(index - own_index) - 1) * step_ms for index, region in enumerate(regions)
        }
        milliseconds[regions[own_index]] = self.profile.region_round_trip_ms
        return {name: milliseconds[link.region] / 1000 for name, link in self.links.items()}

    def compute_transfer_seconds(self, byte_count: float, rate_mbit: float) -> float:
        """Return the time that `byte_count` bytes of TCP payload occupy a link of `rate_mbit`."""
        mtu = self.profile.mtu
        return 8 * byte_count * (mtu + FRAME_HEADER_BYTES) / (mtu - PACKET_HEADER_BYTES) / (rate_mbit * 1e6)


def draw_topology(
    profile: Profile,
    member_regions: Mapping[str, str],
    scale: int = 1,
    aggregators: Collection[str] = (),
    auditors: Collection[str] = (),
    aggregator_hosts: Mapping[str, Sequence[str]] | None = None,
    inspectors: Sequence[str] = (),
) -> Topology:
    """Return the links of the members, in order, then of `aggregator_hosts`, `auditors` and `inspectors`.

    `aggregators` get no slow link, unless every member is one. An auditor's link stands for any number of
    readers, so it has the highest rate, in the first member's region. An aggregator machine has the region
    and the drawn rate of its member. The inspectors are spread evenly over the regions.
    """
    rates = dict.fromkeys((*member_regions, *inspectors), profile.link_mbit)
    rates |= dict.fromkeys(auditors, MAX_LINK_MBIT)
    region_names = sorted(set(member_regions.values()))
    regions = dict(member_regions) | {
        name: region_names[(2 * index + 1) * len(region_names) // (2 * len(inspectors))]
        for index, name in enumerate(inspectors)
    }
    owners = {name: name for name in member_regions}
    owners |= {host: name for name, hosts in (aggregator_hosts or {}).items() for host in hosts}
    owners |= {name: name for name in (*auditors, *inspectors)}
    if unknown := sorted(profile.links.keys() - owners.keys()):
        raise InvalidInputError(
            f"the network has links.{unknown[0]}, expected a member, an auditor or an aggregator machine"
        )
    generator = random.Random(profile.seed)
    candidates = [name for name in member_regions if name not in aggregators] or list(member_regions)
    slow_count = min(len(candidates), round(profile.slow_fraction * len(member_regions)))
    for name in generator.sample(candidates, slow_count):
        rates[name] = round(generator.uniform(*profile.slow_mbit))
    links = {}
    for name, owner in owners.items():
        rate, override = rates[owner], profile.links.get(name, LinkOverride())
        region = regions.get(owner) or next(iter(member_regions.values()))
        links[name] = Link(region, (override.up_mbit or rate) / scale, (override.down_mbit or rate) / scale)
    return Topology(profile, links, aggregator_hosts or {})
