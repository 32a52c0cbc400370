"""The search for a poisoned update on a running cluster. Only a sketch of each input stays in memory."""

import math
from collections.abc import Mapping
from functools import partial

import numpy as np

from fedvault.adapters.payload import Array, PayloadLayout
from fedvault.aggregation.outcome import list_sizes
from fedvault.audit.chain import EndedRound
from fedvault.audit.checks import Check, CheckError
from fedvault.audit.online.ledger_files import fetch_rounds
from fedvault.audit.online.live import LiveCluster
from fedvault.audit.online.measurer import LiveMeasurer
from fedvault.audit.online.readers import Readers
from fedvault.audit.online.shared_arrays import SharedArray, map_elements
from fedvault.audit.rounds import PayloadKey
from fedvault.audit.suspects import InputScore, SuspectsReport, rank_inputs, score_inputs, sketch_change


def _sketch_input(
    layout: PayloadLayout, parent: SharedArray, seed: bytes, key: PayloadKey, payload: memoryview
) -> tuple[float, Array]:
    if layout.matches(payload):
        with np.errstate(all="ignore"):
            norm, sketch = sketch_change(map_elements(parent, layout), layout.get_elements(payload), seed)
        if math.isfinite(norm):
            return norm, sketch
    raise CheckError(Check.EXCLUSIONS, f"the update of {key[1]!r} in round {key[0]} is invalid, but an input")


def _sketch_inputs(
    cluster: LiveCluster, readers: Readers, measurer: LiveMeasurer, ended: EndedRound, members: list[str]
) -> dict[str, tuple[float, Array]]:
    number, parent, manifest = ended.state.number, ended.state.parent, ended.manifest
    assert parent and manifest and manifest.model
    layout = PayloadLayout(cluster.session.definition.spec)
    with measurer.share_model(parent.round_number, measurer.read_model(parent.round_number)) as shared:
        # As a seed, the model's fingerprint depends on every input, and gives all auditors one result.
        sketch = partial(_sketch_input, layout, shared, manifest.model.fingerprint)
        results = readers.read_payloads(cluster, [(number, member) for member in members], sketch)
    return {member: results[number, member] for member in members}


def find_suspects(
    cluster: LiveCluster, readers: Readers, first_round: int, last_round: int
) -> SuspectsReport:
    """Rank the inputs of the models of a range of ended rounds. The home must read any plaintext updates."""
    measurer, masked_rounds = LiveMeasurer(cluster, readers), []
    rounds: dict[int, list[InputScore]] = {}
    for ended in fetch_rounds(cluster, first_round, last_round)[1]:
        number, parent, manifest = ended.state.number, ended.state.parent, ended.manifest
        if not (parent and manifest and manifest.model):
            continue
        members = [item.member for item in manifest.inputs if item.member not in ended.withheld_members]
        changes: Mapping[str, tuple[float, Array | None]]
        if ended.masked:
            masked_rounds.append(number)
            changes = {member: (ended.masked.maskings[member].norm, None) for member in members}
        else:
            changes = _sketch_inputs(cluster, readers, measurer, ended, members)
        previous = rounds.get(parent.round_number, ())
        rounds[number] = score_inputs(number, changes, list_sizes(ended.config, members), previous)
    return rank_inputs(rounds, masked_rounds)
