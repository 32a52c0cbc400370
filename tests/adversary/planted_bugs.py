"""Faults of release 0.1, planted again in every process of a cluster. The generator does not know which."""

import asyncio
from contextlib import ExitStack, suppress
from unittest import mock

from blake3 import blake3
from msgspec.structs import replace

from fedvault.consensus.pool import RecordPool
from fedvault.consensus.quotas import PoolQuota
from fedvault.errors import FedvaultError, InvalidInputError
from fedvault.formats.encoding import encode
from fedvault.formats.key_records import KeyGenerationRecord
from fedvault.formats.requests import SubmitRecord
from fedvault.formats.round_records import UpdateRecord
from fedvault.ledger.access import group_keys
from fedvault.ledger.config_rules import check_config
from fedvault.ledger.proposals import governance, governance_checks
from fedvault.ledger.proposals.governance_changes import get_public_keys
from fedvault.ledger.training import rounds
from fedvault.ledger.transition import Transition
from fedvault.remote.ledger_client import LedgerClient
from fedvault.services.aggregator import key_rotation
from fedvault.shards.keys import build_group_key
from tests.simulation.planted_bugs import ignore_call, omit_large_records_behind_deferred, replace_rule
from tests.support.faulty_servers import record_fault

# In 0.1, a generation was public from its first record until a later one confirmed it.
PENDING_GENERATION_SECONDS = 0.5


def require_distinct_group_key(transition, record):
    if any(record.key.public_key in get_public_keys(item).values() for item in transition.config.members):
        record_fault()
        raise InvalidInputError("a member and the new generation have the same public key")
    group_keys.apply_key_generation(transition, record)


def repeat_pending_key(secret, key_id, reader_keys):
    return build_group_key(blake3(encode(key_id)).digest(), key_id, reader_keys)


async def publish_pending_key(ledger, record, *arguments, submit_record=LedgerClient.submit_record):
    if isinstance(record, KeyGenerationRecord):
        request = SubmitRecord(replace(record, signatures=()), 0)
        for endpoint in ledger.validators.endpoints:
            with suppress(FedvaultError):
                await ledger.validators.pool.call(endpoint, request, None, timeout=1)
        await asyncio.sleep(PENDING_GENERATION_SECONDS)
    return await submit_record(ledger, record, *arguments)


def open_round_with_due_keys(transition, *arguments, end_round=Transition.end_round):
    end_round(transition, *arguments)
    keys = tuple(replace(key, needs_rotation=False) for key in transition.round_config.group_keys)
    transition.put_round_config(replace(transition.round_config, group_keys=keys))


# A pattern for the expected violation, then (owner, attribute, replacement) for each patch.
PLANTED_BUGS = {
    "pending_generation_blocked": (
        "rotation:|confidentiality:",
        replace_rule(KeyGenerationRecord, require_distinct_group_key),
        (key_rotation, "build_group_key", repeat_pending_key),
        (LedgerClient, "submit_record", publish_pending_key),
        (Transition, "end_round", open_round_with_due_keys),
    ),
    "key_possession_unchecked": (
        "governance:.* have the same public key",
        (governance_checks, "check_own_edits", ignore_call),
        (governance, "check_config", lambda config, previous: check_config(config)),
    ),
    "deferred_records_take_the_budget": (
        "(governance|repair):.* is unfinished",
        (RecordPool, "select_candidates", omit_large_records_behind_deferred),
        (PoolQuota, "charge_failed_check", ignore_call),
    ),
    "update_holders_unsigned": ("durability:.* chose", replace_rule(UpdateRecord, rounds.certify_update)),
}


def plant_bug(name):
    """Apply the patches of `name`, unless it is empty. Return an ExitStack that reverts them."""
    stack = ExitStack()
    for patch in PLANTED_BUGS[name][1:] if name else ():
        stack.enter_context(mock.patch.object(*patch))
    return stack
