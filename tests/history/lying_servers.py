"""The behaviors that a lying member's servers draw at each start."""

import asyncio
import random

from fedvault.services.aggregator import service as aggregator_service
from tests.support import faulty_aggregators, faulty_inspectors, faulty_storage, faulty_validators
from tests.support.faulty_servers import record_fault


def obstruct_rotations():
    """Neither rotate nor share a group key. Answer a confirmation request wrongly, or never."""

    async def confirm_group_key(*arguments):
        record_fault()
        return random.randbytes(64) if random.random() < 0.5 else await asyncio.Future()

    aggregator_service.confirm_group_key = confirm_group_key
    aggregator_service.maintain_group_keys = lambda *arguments: asyncio.Event().wait()


BEHAVIORS = {
    "validator": [
        faulty_validators.censor_records,
        faulty_validators.equivocate,
        faulty_validators.forge_proofs,
        faulty_validators.forge_state,
        faulty_validators.mutate_replies,
        faulty_validators.name_wrong_holders,
        faulty_validators.prove_another_record,
        faulty_validators.refuse_everything,
        faulty_validators.refuse_records,
        faulty_validators.report_not_found,
        faulty_validators.serve_stale_head,
        faulty_validators.stay_silent,
    ],
    "storage": [
        faulty_storage.discard_shards,
        faulty_storage.rebuild_wrong_bytes,
        faulty_storage.refuse_uploads,
        faulty_storage.relay_wrong_bytes,
        faulty_storage.report_corruption,
        faulty_storage.send_truncated_bytes,
        faulty_storage.send_wrong_bytes,
        faulty_storage.send_wrong_table,
        faulty_storage.sign_invalid_receipts,
        faulty_storage.skip_repairs_and_admit_one_largest_shard,
        faulty_storage.stall_relay,
    ],
    "aggregator": [
        faulty_aggregators.abuse_permits,
        faulty_aggregators.attest_wrong_manifest,
        faulty_aggregators.attest_wrong_model,
        faulty_aggregators.corrupt_chunks,
        faulty_aggregators.include_revoked_input,
        faulty_aggregators.omit_input,
        faulty_aggregators.report_unreadable_inputs,
        faulty_aggregators.report_wrong_measurements,
        faulty_aggregators.stall_chunks,
        faulty_aggregators.stall_publication,
        faulty_aggregators.stay_silent,
        faulty_aggregators.stop_after_measuring,
        obstruct_rotations,
    ],
    "inspector": [
        faulty_inspectors.approve_without_storing,
        faulty_inspectors.forge_replies,
        faulty_inspectors.ignore_requests,
        faulty_inspectors.refuse_updates,
    ],
}
# Only a masked round is affected by these.
MASKED_BEHAVIORS = {
    "aggregator": [
        faulty_aggregators.attest_oversized_sum,
        faulty_aggregators.attest_wrong_sum,
        faulty_aggregators.report_wrong_projections,
        faulty_aggregators.sign_failures,
    ]
}
MAX_BEHAVIOR_COUNT = 3


def _list_behaviors(role, is_masked=True):
    return BEHAVIORS[role] + MASKED_BEHAVIORS.get(role, []) * is_masked


def draw_behaviors(role, generator, is_masked=False):
    behaviors = generator.sample(_list_behaviors(role, is_masked), generator.randint(1, MAX_BEHAVIOR_COUNT))
    return [behavior.__name__ for behavior in behaviors]


def apply_behaviors(role, member, *names):
    behaviors = {behavior.__name__: behavior for behavior in _list_behaviors(role)}
    for name in names:
        behaviors[name](*[member] * (name == "equivocate"))
