"""The final ledger, against which every other event is checked."""

import bisect
import math
from collections import defaultdict
from functools import cache
from operator import itemgetter


class Reference:
    """The ledger's final contents.

    `rounds` maps each round number to its final `round show`; `log` is the final `ledger log`.
    """

    def __init__(self, events, payloads):
        self.events, self.payloads = events, payloads
        self._by_operation = defaultdict(list)
        for event in events:
            self._by_operation[event.operation].append(event)
        final = [event for event in events if event.arguments.get("is_final") and event.succeeded]
        logs = [event.result for event in final if event.operation == "read_ledger"]
        self.log = logs[-1] if logs else []
        self.rounds = {
            event.result["round"]: event.result for event in final if event.operation == "get_round"
        }
        evidence = [event.result for event in final if event.operation == "list_evidence"]
        self.evidence = evidence[-1] if evidence else []
        self.updates = {
            (number, update["member"]): update
            for number, state in self.rounds.items()
            for update in state["updates"]
        }
        claims = [event.arguments for event in self.select("masking")]
        self.maskings = {(item["round"], item["member"]): item for item in claims}
        # A history is that of one task, whose log also has the records of the others.
        self.task = next((event.arguments["task"] for event in self.select("genesis")), "default")
        self.own_log = [
            entry for entry in self.log if entry["round"] is None or entry.get("task", "default") == self.task
        ]
        self.indexes = defaultdict(list)
        for entry in self.own_log:
            self.indexes[entry["kind"], entry["round"], entry["member"]].append(entry["index"])
        self._index_proposals()
        self.update_rounds = defaultdict(list)
        for (number, member), update in sorted(self.updates.items()):
            self.update_rounds[member, update["fingerprint"]].append(number)
        # It also has the organizations of lying inspectors.
        self.lying_members = {event.arguments["member"] for event in self.select("start_lying")}
        # On separate machines, other means than the injector cause the faults.
        self.has_fault_events = any(event.client == "injector" for event in events)
        self.list_ancestors = cache(self._list_ancestors)
        self.list_revoked_inputs = cache(self._list_revoked_inputs)
        self._latest_reads = defaultdict(list)
        for event in self.select_succeeded("get_model"):
            if event.arguments["round"] is None:
                self._latest_reads[event.client].append((event.start, event.result["next_round"]))
        self.submissions = defaultdict(list)
        for event in self.select("submit"):
            for number in self.list_target_rounds(event):
                self.submissions[number, event.arguments["member"]].append(event)

    def _index_proposals(self):
        """A rollback, a finish and each of `other_aborts` end a round, as a record without a model does."""
        self.finish = next((event.arguments for event in self.select("finish")), None)
        self.finish_index = self.finish["ledger_index"] if self.finish else math.inf
        rollbacks = [event.arguments for event in self.select("rollback")]
        self.rollback_indexes = [item["ledger_index"] for item in rollbacks]
        self.first_rollback_index = min(self.rollback_indexes, default=math.inf)
        self._latest_models = sorted(
            [(self.get_index("model", number), number) for number in self.rounds if self.get_manifest(number)]
            + [(item["ledger_index"], item["restored_round"]) for item in rollbacks]
        )
        # The rollback of a finished task ends no round.
        rollbacks = [item for item in rollbacks if item["ledger_index"] <= self.finish_index]
        self.restored_rounds = {item["ended_round"]: item["restored_round"] for item in rollbacks}
        self.other_aborts = {
            event.arguments["ended_round"]: event.arguments
            for event in self.select("abort")
            if event.arguments["ledger_index"] not in (*self.rollback_indexes, self.finish_index)
        }
        self.aborted_rounds = set()
        for item in filter(None, [*rollbacks, self.finish, *self.other_aborts.values()]):
            if self.get_index("model", item["ended_round"]) != item["ledger_index"]:
                self.indexes["model", item["ended_round"], None].append(item["ledger_index"])
                self.aborted_rounds.add(item["ended_round"])

    def select(self, *operations):
        return [event for operation in operations for event in self._by_operation[operation]]

    def select_succeeded(self, *operations):
        return [event for event in self.select(*operations) if event.succeeded]

    def get_index(self, kind, round_number, member=None):
        """Return the record's ledger index; infinity if it never committed."""
        return self.indexes.get((kind, round_number, member), [math.inf])[0]

    def get_manifest(self, round_number):
        return self.rounds.get(round_number, {}).get("model")

    def get_parent(self, round_number):
        """Return the manifest of the last model that was certified or restored before that round."""
        numbers = (self.restored_rounds.get(number, number) for number in range(round_number - 1, -1, -1))
        return next(filter(None, map(self.get_manifest, numbers)), None)

    def _list_ancestors(self, round_number):
        """Return the rounds of that model and of each one that it descends from."""
        numbers = [round_number]
        while manifest := self.get_parent(numbers[-1]):
            numbers.append(manifest["round"])
        return numbers

    def get_latest_model(self, ledger_index):
        """Return the round of the model that is in force after that record."""
        count = bisect.bisect_right(self._latest_models, ledger_index, key=itemgetter(0))
        return self._latest_models[count - 1][1] if count else 0

    def is_abandoned(self, round_number, ledger_index):
        is_certified = self.get_index("model", round_number) <= ledger_index
        return is_certified and round_number not in self.list_ancestors(self.get_latest_model(ledger_index))

    def get_revocation_index(self, member, fingerprint):
        """Return infinity if the update was never revoked or erased, in any round that certified it."""
        indexes = [
            min(self.get_index("revocation", number, member), self.get_erasure_index(number, member))
            for number in self.update_rounds.get((member, fingerprint), ())
        ]
        return min(indexes, default=math.inf)

    def get_input_set(self, round_number):
        """Return the fingerprint of each update that was not revoked before the close, by member."""
        close_index = self.get_index("close", round_number)
        return {
            update["member"]: update["fingerprint"]
            for update in self.rounds[round_number]["updates"]
            if self.get_revocation_index(update["member"], update["fingerprint"]) > close_index
        }

    def list_inputs(self, round_number):
        """Return the member and fingerprint of each input of a model. A masked one has its adapter's."""
        inputs = []
        for item in (self.get_manifest(round_number) or {}).get("inputs", ()):
            claims = self.maskings.get((round_number, item["member"]), {})
            is_masked = claims.get("fingerprint") == item["fingerprint"]
            inputs.append((item["member"], claims["adapter"] if is_masked else item["fingerprint"]))
        return inputs

    def _list_revoked_inputs(self, round_number):
        """Return the revocation's index of each revoked input in the model's ancestry, by (round, member)."""
        return {
            (number, member): index
            for number in self.list_ancestors(round_number)
            for member, fingerprint in self.list_inputs(number)
            if (index := self.get_revocation_index(member, fingerprint)) < math.inf
        }

    def is_decided_input(self, round_number, member):
        """The aggregators may have disclosed a decided model, even if its round was then aborted."""
        if manifest := self.get_manifest(round_number):
            return any(item["member"] == member for item in manifest["inputs"])
        return round_number in self.aborted_rounds and self.get_index("decision", round_number) < math.inf

    def get_last_round(self, event):
        """Return the last round that can have been current during the call, from its client's next read."""
        reads = self._latest_reads[event.client]
        count = bisect.bisect_left(reads, event.end, key=itemgetter(0))
        return reads[count][1] if count < len(reads) else max(self.rounds, default=0) + 1

    def list_target_rounds(self, event):
        """Return the rounds to which a submission can have gone. One that names a parent names no round."""
        first_round, parent_round = event.arguments["round"], event.arguments["parent"]
        if parent_round is None:
            return [first_round]
        later_rounds = [
            number
            for number in range(first_round + 1, self.get_last_round(event) + 1)
            if self.get_parent(number)["round"] == parent_round
        ]
        if event.succeeded:
            return [event.result["round"] if event.result["round"] in later_rounds else first_round]
        return [first_round, *later_rounds]

    def get_erasure_index(self, round_number, member):
        """Return infinity if the update was never erased."""
        return self.updates.get((round_number, member), {}).get("erased_index") or math.inf

    def get_fingerprint(self, round_number, member):
        return self.updates.get((round_number, member), {}).get("fingerprint")
