"""The rules that keep a copy, or a model and its remaining inputs, from determining an erased update.

A reader that subtracts the remaining inputs from the model gets the weighted sum of the erased ones. That
sum must hide each of its terms, as a model must. These rules need history.
"""

from collections.abc import Collection, Iterable, Mapping

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.blobs import MODEL_MEMBER
from fedvault.formats.governance import Change, EraseUpdate
from fedvault.formats.round_ids import RoundId, build_round_id
from fedvault.formats.state import UpdateEntry
from fedvault.ledger.proposals.risks import compute_max_hidden_weight, map_input_weights
from fedvault.ledger.training.adapter_uses import find_adapter_fingerprint, find_use
from fedvault.ledger.training.revocations import find_blob
from fedvault.ledger.transition import Transition


def _map_model_inputs(transition: Transition, round_id: RoundId) -> dict[str, int]:
    """Return the weights of the inputs of the round's model, which counts from its decision on."""
    round_state, config = transition.find_round(round_id), transition.find_round_config(round_id)
    if round_state is None or config is None:
        return {}

    def is_input(entry: UpdateEntry) -> bool:
        if config.version == 1:
            has_model = find_blob(transition, round_id, MODEL_MEMBER) is not None
            return has_model and entry.member not in round_state.unreadable_members
        usage = find_use(transition.tables, entry.member, entry.fingerprint)
        return usage is not None and usage.is_disclosed and usage.round_id == round_id

    return map_input_weights(config, (item.member for item in round_state.get_input_set() if is_input(item)))


def select_further_inputs(weights: Mapping[str, int], erased: Collection[str]) -> list[str]:
    """Return the members of `weights` with which the sum of the `erased` inputs hides each of its terms.

    It takes those whose weight is nearest to the heaviest erased one, and all if no fewer suffice.
    """
    erased_weights, further = sorted(weights[name] for name in erased), list[str]()
    if not erased:
        return further
    heaviest = erased_weights[-1]
    for name in sorted(
        weights.keys() - erased,
        key=lambda name: (max(weights[name] / heaviest, heaviest / weights[name]), name),
    ):
        if erased_weights[-1] <= compute_max_hidden_weight(erased_weights[:-1]):
            break
        further.append(name)
        erased_weights = sorted([*erased_weights, weights[name]])
    return further


def list_further_erasures(
    transition: Transition, round_id: RoundId, members: Collection[str] = ()
) -> list[str]:
    """Return the members whose inputs must be erased with those of `members`, and with the erased ones."""
    weights = _map_model_inputs(transition, round_id)
    erased = [
        name
        for name in weights
        if name in members or ((entry := find_blob(transition, round_id, name)) and entry.is_erased)
    ]
    return select_further_inputs(weights, erased)


def check_erased_inputs_hidden(transition: Transition, changes: Iterable[Change]) -> None:
    """Raise InvalidInputError unless the erasures among `changes`, which have been applied, suffice."""
    round_ids = (change.blob.header.round_id for change in changes if isinstance(change, EraseUpdate))
    for round_id in dict.fromkeys(round_ids):
        if further := list_further_erasures(transition, round_id):
            raise InvalidInputError(
                f"model {round_id} and its remaining inputs would determine an erased one; "
                f"also erase the updates of {', '.join(further)}"
            )


def check_copies_erased(transition: Transition, changes: Iterable[Change]) -> None:
    """Raise RefusedError if an update that `changes` have erased is still stored for another round."""
    headers = {
        (item.blob.header.member, item.fingerprint): item.blob.header
        for item in changes
        if isinstance(item, EraseUpdate)
    }
    for (member, fingerprint), header in headers.items():
        adapter_fingerprint = find_adapter_fingerprint(transition.tables, member, fingerprint)
        latest = find_use(transition.tables, member, adapter_fingerprint)
        erased_round = transition.find_round(header.round_id)
        assert latest and erased_round and erased_round.parent
        for number in range(erased_round.parent.round_number + 1, latest.round_number + 1):
            entry = find_blob(transition, round_id := build_round_id(header.task, number), member)
            if entry is None or entry.is_erased:
                continue
            if entry.fingerprint == fingerprint:
                raise RefusedError(
                    f"round {round_id} has also certified update {fingerprint.hex()} of {member!r}; revoke "
                    "it, which prevents further copies, and propose the erasure again",
                    "conflict",
                )
            if find_adapter_fingerprint(transition.tables, member, entry.fingerprint) == adapter_fingerprint:
                raise RefusedError(
                    f"round {round_id} has the same adapter of {member!r} under other masks; also erase that "
                    "update, and list the later one first",
                    "conflict",
                )
