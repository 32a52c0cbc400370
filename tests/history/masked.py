"""The checks of masked rounds, from docs/masking.md and the plaintext that the load has sent.

No check uses a mask or a seed: a model must be the mean of what the members had before they masked it.
"""

import dataclasses
import math

import numpy as np

from tests.history import payloads
from tests.history.lying_trainers import has_false_words, list_false_peers
from tests.support import independent_masking as rules


def substitute_adapter_fingerprints(events):
    """Return `events` with each certified masked update's fingerprint replaced by that of its adapter.

    The load knows only the latter. A manifest is unchanged, as reads compare its digest. Each replacement is
    for one round and member, so any other masked payload still fails a comparison.
    """
    claims = [event.arguments for event in events if event.operation == "masking"]
    adapters = {(item["round"], item["member"], item["fingerprint"]): item["adapter"] for item in claims}

    def substitute(round_number, update):
        names = update.keys() & {"fingerprint", "content_hash"}
        return update | {
            name: adapters.get((round_number, update["member"], update[name]), update[name]) for name in names
        }

    def convert_event(event):
        result = event.result
        if event.succeeded and event.operation in ("submit", "get_update"):
            result = substitute(result["round"], result)
        elif event.succeeded and event.operation == "get_round":
            result = result | {"updates": [substitute(result["round"], item) for item in result["updates"]]}
        return dataclasses.replace(event, result=result)

    return list(map(convert_event, events)) if adapters else events


@dataclasses.dataclass
class Decision:
    """What the rules give for a round's readable updates. `reasons` are those of its exclusions."""

    norms: dict
    reasons: dict
    growth: float
    baseline_norms: dict


class MaskedRounds:
    """The decision that each round of `reference` should have, and the scalars that follow from them."""

    def __init__(self, reference, min_updates):
        self.reference, self.min_updates, self.decisions = reference, min_updates, {}
        pinned = [event.arguments for event in reference.select("masked_round")]
        self.weights = {item["round"]: item["weights"] for item in pinned}
        self.delta_bits = {item["round"]: item["delta_bits"] for item in pinned}
        for number in sorted(self.weights):
            if reference.get_index("decision", number) < math.inf:
                self.decisions[number] = self._decide_round(number)

    def list_mismatches(self, number, claims):
        """Return the reasons that the lying members' false masks give, by member."""
        contexts = {
            member: bytes.fromhex(claims[member]["context"])
            for member in claims.keys() & self.reference.lying_members
        }
        reasons = {
            member: "projection_mismatch"
            for member, context in contexts.items()
            if has_false_words(context, member)
        }
        false_pairs = [
            {member, peer}
            for member, context in contexts.items()
            for peer in list_false_peers(context, member, self.weights[number])
        ]
        measured = claims.keys() - reasons.keys()
        return reasons | {
            member: "seed_mismatch"
            for member in measured
            if 2 * sum({member, peer} in false_pairs for peer in measured) > len(measured) - 1
        }

    def _decide_round(self, number):
        reference = self.reference
        claims = {
            member: reference.maskings[number, member]
            for member in reference.get_input_set(number)
            if reference.get_index("exclusion", number, member) > reference.get_index("decision", number)
        }
        reasons = self.list_mismatches(number, claims)
        claims = {member: item for member, item in claims.items() if member not in reasons}
        norms = {member: item["norm"] for member, item in claims.items()}
        factors = {member: item["clip_factor"] for member, item in claims.items()}
        parent = self.decisions.get(reference.get_parent(number)["round"])
        growth = rules.compute_growth(norms, parent.baseline_norms if parent else {})
        over_bound = rules.list_over_bound(norms, factors, self.weights[number])
        input_factors = {member: factors[member] for member in factors.keys() - over_bound}
        reasons |= dict.fromkeys(over_bound, "over_bound")
        return Decision(norms, reasons, growth, rules.limit_norms(norms, input_factors))

    def _iterate_baselines(self, round_number):
        """Yield each earlier baseline, the latest first, with the number of the round that followed it."""
        for number in range(round_number - 1, 0, -1):
            if (restored := self.reference.restored_rounds.get(number)) is not None:
                if restored in self.decisions:
                    yield self.decisions[restored], number + 1
                return
            if (decision := self.decisions.get(number)) and len(decision.norms) >= self.min_updates:
                yield decision, number + 1

    def compute_bounds(self, number, element_count):
        baseline = next(
            ((item.baseline_norms, item.growth) for item, _ in self._iterate_baselines(number)), None
        )
        weights = self.weights[number]
        return rules.compute_bounds(
            baseline, weights, 0.01 * math.sqrt(element_count), weights, element_count
        )

    def compute_min_clip_factor(self, number, member, norm):
        baseline = next((item.baseline_norms for item, _ in self._iterate_baselines(number)), {})
        ordinary_norm = rules.compute_median_bound(member, baseline, self.weights[number]) / 2
        return min(0.5, ordinary_norm / norm) if norm else 0.5

    def compute_last_clip_factor(self, number, member):
        """A round without `member` drops its factor, even if the round before it gave no baseline."""
        for decision, first_round in self._iterate_baselines(number):
            if any(member not in self.weights[later] for later in range(first_round, number)):
                break
            if norm := decision.baseline_norms.get(member):
                weights = self.weights[first_round]
                return min(rules.compute_median_bound(member, decision.baseline_norms, weights) / norm, 1.0)
        return 1.0

    def check_exclusions(self, number, excluded):
        reasons = {member: reason for member, reason in excluded.items() if reason != "unreadable"}
        if reasons != (expected := self.decisions[number].reasons):
            yield f"the exclusions are {reasons}, expected {expected}"

    def check_model(self, number, manifest, parent_payload, model_payload, update_payloads):
        """`update_payloads` has the plaintext of each input, by member."""
        parent, model = map(payloads.decode_elements, (parent_payload, model_payload))
        weights, bounds = self.weights[number], self.compute_bounds(number, len(parent))
        if manifest["norms"] != self.decisions[number].norms:
            yield f"the norms are {manifest['norms']}, expected {self.decisions[number].norms}"
        total, total_weight = np.zeros(len(parent)), 0
        words, step = np.zeros(len(parent), np.int64), rules.compute_step(bounds, weights)
        for item in manifest["inputs"]:
            member, claims = item["member"], self.reference.maskings[number, item["member"]]
            delta = payloads.decode_elements(update_payloads[member]) - parent.astype(np.float64)
            # Rounding up to 5 significant bits adds at most 1/16.
            if not (norm := np.linalg.norm(delta)) * (1 - 1e-12) <= claims["norm"] <= norm * 17 / 16:
                yield f"{member} declares norm={claims['norm']}, and its update has {norm}"
            factor = bounds[member] / max(bounds[member], claims["norm"])
            floor = self.compute_min_clip_factor(number, member, claims["norm"])
            factor = min(factor, max(floor, self.compute_last_clip_factor(number, member)))
            if (item["weight"], item["clip_factor"]) != (weights[member], factor):
                yield f"the input is {item}, expected weight={weights[member]} and clip_factor={factor}"
            total, total_weight = total + weights[member] * factor * delta, total_weight + weights[member]
            words += np.rint(delta * (factor * weights[member] / step)).astype(np.int64)
        mean, unit, delta_bits = total / total_weight, step / total_weight, self.delta_bits[number]
        # The load's values are on no grid, so a client adds no noise, and the words determine every bit.
        if count := np.count_nonzero(model != rules.compute_model(parent, words, unit, delta_bits)):
            yield f"{count} values differ from the specified arithmetic with delta_bits={delta_bits}"
        # Each input's words and each code lose less than one unit. The rest is float32 rounding.
        max_code = 2 ** (delta_bits - 1) - 1
        rounding = len(update_payloads) * unit
        error = rounding + max(unit, (np.abs(mean).max() + rounding) / max_code) + np.abs(mean) * 2.0**-21
        expected = parent + mean
        if not (np.abs(model - expected) <= error + np.abs(expected) * 2.0**-23).all():
            yield f"the model differs from the float64 mean by {np.abs(model - expected).max()}"


def check_masks(reference):
    """The signs of a masked update's stored words are independent of those of its change."""
    for (number, member), claims in sorted(reference.maskings.items()):
        fingerprints = claims["fingerprint"], claims["adapter"], reference.get_parent(number)["fingerprint"]
        if None in (stored := list(map(reference.payloads.get, fingerprints))):
            continue  # `durability` and `models` report a missing payload.
        masked, update, parent = map(payloads.decode_elements, stored)
        signs, limit = np.sign(update - parent), 7 * math.sqrt(len(parent))
        # Under uniform words, the sum has a standard deviation of at most limit / 7.
        if abs(float(signs @ np.sign(masked.view("<i4")))) > limit:
            yield f"the stored words of {member} in round {number} correlate with its change"
