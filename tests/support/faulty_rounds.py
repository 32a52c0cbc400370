"""A round under a test's control, and the model that it must produce."""

import time

import numpy as np

from fedvault.errors import RefusedError
from fedvault.formats.encoding import Tag
from fedvault.formats.round_ids import build_round_id
from fedvault.formats.round_records import TimedCloseRecord
from fedvault.home.directory import Home
from tests.cluster.harness import TIMEOUT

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
        self.updates = {
            name: cluster.create_update(name, self.number, self.parent) for name in cluster.members
        }

    def submit_updates(self, members=None, **options):
        options.setdefault("timeout", TIMEOUT)
        return [
            self.cluster.get_client(member, self.task).submit_update(
                self.updates[member], parent=self.parent, max_round=self.number, **options
            )
            for member in members or self.cluster.members
        ]

    def scale_update(self, member, factor):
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
        assert [item.member for item in model.manifest.inputs] == members
        assert {item.member: item.reason for item in model.manifest.excluded} == (excluded or {})
        updates = [self.updates[member] for member in members]
        expected = compute_expected_model(self.cluster.genesis.config.rule, self.parent.tensors, updates)
        np.testing.assert_allclose(flatten_tensors(model.tensors), expected, rtol=2e-7, atol=1e-12)
        return model

    def list_evidence(self):
        evidence = self.auditor.list_evidence(timeout=TIMEOUT)
        return [(item.kind, item.member) for item in evidence if item.round_number == self.number]
