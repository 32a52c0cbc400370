"""The check of a benchmark's model against the updates that its members generated."""

from fedvault.adapters.payload import PayloadLayout
from fedvault.client.api import Client
from fedvault.client.results import Model
from fedvault.errors import IntegrityError
from fedvault.local_cluster import reference
from fedvault.local_cluster.bench.traffic import Traffic
from fedvault.local_cluster.model_check import check_round_model
from fedvault.local_cluster.synthetic import generate_update
from fedvault.runtime.host_resources import count_usable_cores

CHECK_BLOCK_ELEMENTS = 2**19
MAX_CHECK_THREADS = 8


def _split_elements(layout: PayloadLayout, payload: memoryview) -> reference.Tensors:
    """Return blocks that are large enough for threads to work on them in parallel."""
    elements = layout.get_elements(payload)
    starts = range(0, len(elements), CHECK_BLOCK_ELEMENTS)
    return {
        f"the block at element {start}": elements[start : start + CHECK_BLOCK_ELEMENTS] for start in starts
    }


def fetch_checked_model(auditor: Client, parent: Model, traffic: Traffic, timeout: float) -> Model:
    """Return the model after `parent`.

    Raises IntegrityError unless it is the clipped mean of every member's update under `traffic`, except
    those whose revocation committed before the close.
    """
    round_number, members = parent.next_round, list(auditor.home.genesis.config.trainers.values())
    norm_factors = traffic.draw_norm_factors(len(members))
    revoking_members = [members[index].name for index in traffic.draw_revocations(len(members), round_number)]
    model = auditor.get_model(round_number, timeout=timeout)
    state = auditor.get_round(round_number, timeout=timeout)
    revoked = {item.member: item.revoked_index for item in state.updates if item.revoked_index is not None}
    if revoked.keys() != set(revoking_members) or state.close_index is None:
        raise IntegrityError(
            f"round {round_number} has close_index={state.close_index} and revocations by {sorted(revoked)}, "
            f"expected a close and revocations by {sorted(revoking_members)}"
        )
    indexes = {member.name: index for index, member in enumerate(members)}
    omitted = {name for name, ledger_index in revoked.items() if ledger_index < state.close_index}
    senders = [member.name for member in members if member.name not in omitted]
    layout, model_layout = PayloadLayout(parent.spec), PayloadLayout(parent.spec, "float32")

    def get_update(member: str) -> reference.Tensors:
        payload, index = layout.create_buffer(), indexes[member]
        generate_update(
            parent.spec, parent.tensors, index, round_number, norm_factor=norm_factors[index], output=payload
        )
        return _split_elements(layout, payload)

    def get_tensors(item: Model) -> reference.Tensors:
        return _split_elements(model_layout, item.payload)

    config, thread_count = auditor.home.genesis.config, min(MAX_CHECK_THREADS, count_usable_cores())
    check_round_model(config, parent, model, senders, get_update, get_tensors, thread_count)
    return model
