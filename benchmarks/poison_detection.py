"""Hits and false alarms of `audit suspects` on the updates from `benchmarks.poison_training`.

    python -m benchmarks.poison_detection notes.npz topics.npz

A trial replaces one honest update of a run with a poisoned one, and ranks the inputs of all its rounds.
"""

import argparse
import json
from collections import Counter
from pathlib import Path

import numpy as np

from fedvault.audit.suspects import rank_inputs, score_inputs, sketch_change


def evaluate_run(path: Path, *, uses_sizes: bool) -> dict[str, object]:
    """Count the trials in which the poisoned update is a suspect, and those in which it ranks first."""
    poisoned = dict(np.load(path))
    honest = poisoned.pop("honest")
    round_count, member_count, element_count = honest.shape
    sizes = poisoned.pop("sizes", np.ones(member_count, int)) ** int(uses_sizes)
    poisoned["noise"] = np.random.default_rng(0).normal(0, honest.std(), (round_count, element_count))
    origin = np.zeros(element_count, np.float32)

    def sketch_round(number, deltas):
        return {
            str(index): sketch_change(origin, delta, bytes([number])) for index, delta in enumerate(deltas)
        }

    def rank_rounds(changes_by_round):
        scores = {}
        for number, changes in changes_by_round.items():
            scores[number] = score_inputs(number, changes, sizes.tolist(), scores.get(number - 1, ()))
        return rank_inputs(scores)

    rounds = {number: sketch_round(number, deltas) for number, deltas in enumerate(honest)}
    result = {"run": path.stem, "honest_inputs": round_count * member_count, "trials": round_count}
    result["false_alarms"] = len(rank_rounds(rounds).suspects)
    for name, poisoned_deltas in poisoned.items():
        counts = result[name] = Counter()
        for number, delta in enumerate(poisoned_deltas):
            index, deltas = number % member_count, honest[number].copy()
            factors = {
                "trained_norm": 1,
                "honest_norm": np.linalg.norm(deltas[index]) / np.linalg.norm(delta),
            }
            for variant, factor in factors.items():
                deltas[index] = factor * delta
                report = rank_rounds(rounds | {number: sketch_round(number, deltas)})
                rank = [(item.round, item.member) for item in report.suspects + report.others].index(
                    (number, str(index))
                )
                counts[f"{variant}_suspect"] += rank < len(report.suspects)
                counts[f"{variant}_first"] += rank == 0
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", type=Path, nargs="+")
    parser.add_argument("--equal-weights", action="store_true", help="The ledger does not know the sizes.")
    options = parser.parse_args()
    for path in options.paths:
        print(json.dumps(evaluate_run(path, uses_sizes=not options.equal_weights)))


if __name__ == "__main__":
    main()
