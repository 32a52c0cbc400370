"""A round under a test's control, and the model that it must produce."""

import time
from functools import cached_property

import numpy as np

from fedvault.errors import RefusedError
from fedvault.formats.encoding import Tag
from fedvault.formats.round_ids import build_round_id
from fedvault.formats.round_records import TimedCloseRecord
from fedvault.home.directory import Home
from fedvault.masking.rounds import MaskParameters
from tests.cluster.harness import TIMEOUT
from tests.support import independent_masking
from tests.support.masked_words import assert_model_is_mean

# With these settings, a round stays open until `ControlledRound.close`.
MANUAL_CLOSE = {"close_early": False, "deadline_seconds": 3600}


def flatten_tensors(tensors):
    return np.concatenate([np.asarray(tensors[name], np.float64).ravel() for name in sorted(tensors)])


def compute_expected_model(rule, parent, updates):
    """The rule for equal weights in plain float64, without the product's kernels."""
    parent = flatten_tensors(parent)
    deltas = np.array([flatten_tensors(update) - parent for update in updates])
    if rule in ("scaled_clipped_mean", "clipped_mean"):
        norms = np.linalg.norm(deltas, axis=1)
        deltas *= np.minimum(1, 2 * np.sort(norms)[(len(norms) - 1) // 2] / norms)[:, None]
    if rule == "trimmed_mean":
        trim_count = len(deltas) // 3
        deltas = np.sort(deltas, axis=0)[trim_count : len(deltas) - trim_count]
    return parent + deltas.mean(axis=0)


class ControlledRound:
    """A task's open round. `updates` has each member's tensors, which a test may replace."""

    def __init__(self, cluster, task="default"):
        self.cluster, self.task, self.auditor = cluster, task, cluster.get_client(task=task)
        self.parent = self.auditor.get_model(timeout=TIMEOUT)
        self.number = self.parent.next_round
        self.head = self.auditor.run(self.auditor.session.ledger.read_barrier(), TIMEOUT)
        self.updates = {
            name: cluster.create_update(name, self.number, self.parent) for name in cluster.members
        }

    @cached_property
    def parameters(self):
        """The MaskParameters of a masked round."""
        return MaskParameters.from_round(
            self.cluster.genesis, self.head.round_config, self.head.state.masked_round
        )

    def get_delta(self, member):
        return flatten_tensors(self.updates[member]) - flatten_tensors(self.parent.tensors)

    def submit_updates(self, members=None, **options):
        options.setdefault("timeout", TIMEOUT)
        return [
            self.cluster.get_client(member, self.task).submit_update(
                self.updates[member], parent=self.parent, max_round=self.number, **options
            )
            for member in members or self.cluster.members
        ]

    def scale_update(self, member, factor):
        self.cluster.scaled_members.add(member)
        self.updates[member] = {
            name: (parent + factor * (self.updates[member][name] - parent)).astype(parent.dtype)
            for name, parent in self.parent.tensors.items()
        }

    def close(self):
        """Commit the close record with every validator's key, so that no test depends on a timer."""
        round_id = build_round_id(self.task, self.number)
        consortium_id, value = (
            self.cluster.genesis.consortium_id,
            (0, round_id, False, time.time_ns() // 10**6),
        )
        keys = [
            Home(self.cluster.get_home(name)).load_signing_key("validator") for name in self.cluster.members
        ]
        votes = {
            index: (key.sign(Tag.CLOSE, consortium_id, value), value[-1]) for index, key in enumerate(keys)
        }
        record = TimedCloseRecord.from_votes(round_id, 0, False, votes)
        ledger = self.auditor.session.ledger
        try:
            self.auditor.run(ledger.submit_record(record), TIMEOUT)
        except RefusedError:
            # A hedged copy is refused once the first has committed, because only validators send closes.
            close_index = self.auditor.get_round(self.number).close_index
            if close_index is None or self.auditor.run(ledger.get_record(close_index)).record != record:
                raise

    def read_state(self):
        return self.auditor.run(self.auditor.session.ledger.read_barrier(), TIMEOUT).state

    def finish(self, members=None):
        """Submit the updates of `members`, close the round, and return its checked model."""
        self.submit_updates(members)
        self.close()
        return self.check_model(members)

    def check_model(self, members=None, excluded=None, reader=None, timeout=TIMEOUT):
        """Wait for the model, and check that it is exactly that of the updates of `members`."""
        members = members or self.cluster.members
        model = (reader or self.auditor).wait_for_model(self.number, timeout=timeout)
        if over_bound := self.list_over_bound(members):
            members = [member for member in members if member not in over_bound]
            excluded = (excluded or {}) | dict.fromkeys(over_bound, "over_bound")
        assert [item.member for item in model.manifest.inputs] == members
        assert {item.member: item.reason for item in model.manifest.excluded} == (excluded or {})
        actual, parent = flatten_tensors(model.tensors), flatten_tensors(self.parent.tensors)
        if self.head.round_config.is_masked:
            deltas = [self.compute_masked_delta(item) for item in model.manifest.inputs]
            weights = [item.weight for item in model.manifest.inputs]
            assert_model_is_mean(actual, parent, deltas, weights, self.parameters.step)
        else:
            updates = [self.updates[member] for member in members]
            expected = compute_expected_model(self.cluster.genesis.config.rule, self.parent.tensors, updates)
            np.testing.assert_allclose(actual, expected, rtol=2e-7, atol=1e-12)
        return model

    def list_over_bound(self, members):
        """Return those of `members` that a masked round must exclude. Only a scaled update may be one."""
        if not (self.head.round_config.is_masked and self.cluster.scaled_members):
            return []
        ledger = self.auditor.session.ledger
        located = {name: self.auditor.run(ledger.find_record(self.number, name), TIMEOUT) for name in members}
        claims = {name: item.proof.record.signed.statement.masking for name, item in located.items()}
        over_bound = independent_masking.list_over_bound(
            {name: item.norm for name, item in claims.items()},
            {name: item.clip_factor for name, item in claims.items()},
            self.head.round_config.weights,
        )
        assert self.cluster.scaled_members.issuperset(over_bound)
        return over_bound

    def compute_masked_delta(self, model_input):
        """Return what an input adds to the weighted mean. A scaled update also lowers later clip factors."""
        assert model_input.clip_factor == 1 or model_input.member in self.cluster.scaled_members
        return self.get_delta(model_input.member) * model_input.clip_factor

    def list_evidence(self):
        evidence = self.auditor.list_evidence(timeout=TIMEOUT)
        return [(item.kind, item.member) for item in evidence if item.round_number == self.number]
