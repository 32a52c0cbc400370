"""The final ledger, against which every other event is checked."""

import math
from collections import defaultdict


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
        # A history is that of one task, whose log also has the records of the others.
        task = next((event.arguments.get("task", "default") for event in self.select("genesis")), "default")
        self.own_log = [
            entry for entry in self.log if entry["round"] is None or entry.get("task", "default") == task
        ]
        self.indexes = defaultdict(list)
        for entry in self.own_log:
            self.indexes[entry["kind"], entry["round"], entry["member"]].append(entry["index"])
        # A rollback ends its round as a record without a model does.
        self.restored_rounds = {}
        for rollback in (event.arguments for event in self.select("rollback")):
            self.indexes["model", rollback["ended_round"], None].append(rollback["ledger_index"])
            self.restored_rounds[rollback["ended_round"]] = rollback["restored_round"]
        # The first round whose model has that fingerprint as an input.
        self.input_rounds = {
            item["fingerprint"]: number
            for number in sorted(self.rounds, reverse=True)
            for item in (self.get_manifest(number) or {}).get("inputs", [])
        }
        self.lying_members = {event.arguments["member"] for event in self.select("start_lying")}
        self.submissions = defaultdict(list)
        for event in self.select("submit"):
            self.submissions[event.arguments["round"], event.arguments["member"]].append(event)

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

    def get_erasure_index(self, round_number, member):
        """Return infinity if the update was never erased."""
        return self.updates.get((round_number, member), {}).get("erased_index") or math.inf

    def get_fingerprint(self, round_number, member):
        return self.updates.get((round_number, member), {}).get("fingerprint")
