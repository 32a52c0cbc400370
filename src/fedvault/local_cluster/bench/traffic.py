"""What the members and auditors of a benchmark do in a round. Equal arguments give equal draws."""

import random
from dataclasses import dataclass, replace

# The clipping bound is twice the median norm: above the first range of factors, and below the second.
UNCLIPPED_NORM_FACTORS, CLIPPED_NORM_FACTORS = (0.8, 1.2), (4.0, 6.0)


@dataclass(frozen=True)
class Schedule:
    """One member's delays from the start of a round. It revokes no earlier than its update is saved."""

    submit_seconds: float
    revoke_seconds: float | None


@dataclass(frozen=True)
class Traffic:
    """The parameters of a round's load, apart from the spread of its arrivals.

    `arrival_seed` gives every round the same arrivals. The members with the indexes in `early_members` take
    the first arrivals after those that revoke, so that a later fault of theirs leaves the inputs unchanged.
    """

    clipped_fraction: float = 0.25
    arrival_exponent: float = 0.5
    revocation_count: int = 1
    audit_reads_per_second: float = 1.0
    audit_zipf_exponent: float = 1.2
    arrival_seed: int | None = None
    early_members: tuple[int, ...] = ()

    def _draw_arrival_quantiles(self, member_count: int, round_number: int) -> list[float]:
        generator = random.Random(round_number if self.arrival_seed is None else self.arrival_seed)
        quantiles = [generator.random() for _ in range(member_count)]
        order = sorted(set(range(member_count)).difference(self.early_members), key=quantiles.__getitem__)
        order[self.revocation_count : self.revocation_count] = self.early_members
        return [quantile for _, quantile in sorted(zip(order, sorted(quantiles), strict=True))]

    def draw_norm_factors(self, member_count: int) -> list[float]:
        """Return the relative norm of each member's update. The same members are large in every round."""
        if not self.clipped_fraction:
            return [1.0] * member_count
        generator = random.Random(member_count)
        clipped = generator.sample(range(member_count), round(self.clipped_fraction * member_count))
        return [
            generator.uniform(*(CLIPPED_NORM_FACTORS if index in clipped else UNCLIPPED_NORM_FACTORS))
            for index in range(member_count)
        ]

    def draw_revocations(self, member_count: int, round_number: int) -> list[int]:
        """Return the indexes of the members that revoke: the first to submit."""
        quantiles = self._draw_arrival_quantiles(member_count, round_number)
        return sorted(range(member_count), key=quantiles.__getitem__)[: self.revocation_count]

    def draw_schedules(self, member_count: int, spread_seconds: float, round_number: int) -> list[Schedule]:
        """Return each member's schedule. Revocations start when the last member submits."""
        quantiles = self._draw_arrival_quantiles(member_count, round_number)
        delays = [spread_seconds * quantile**self.arrival_exponent for quantile in quantiles]
        revoking = self.draw_revocations(member_count, round_number)
        return [
            Schedule(delay, max(delays) if index in revoking else None) for index, delay in enumerate(delays)
        ]

    def get_warm_up(self, is_masked: bool) -> "Traffic":
        """Return the traffic of round 1, which has no history to audit.

        A masked round excludes a large update that it could not clip, so its warm-up has the later norms.
        """
        return replace(PLAIN_TRAFFIC, clipped_fraction=self.clipped_fraction if is_masked else 0)

    def draw_audited_round(self, generator: random.Random, last_round: int) -> int:
        """Return a round from 1 to `last_round` by Zipf's law, the oldest most often."""
        rounds = range(1, last_round + 1)
        return generator.choices(rounds, [number**-self.audit_zipf_exponent for number in rounds])[0]


# Equal norms, half of the arrivals in the first quarter of the spread, and nothing else.
PLAIN_TRAFFIC = Traffic(clipped_fraction=0, arrival_exponent=2, revocation_count=0, audit_reads_per_second=0)
TRAFFIC_PRESETS = {"realistic": Traffic(), "plain": PLAIN_TRAFFIC}
