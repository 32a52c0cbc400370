"""Reproduces a bundle's models from docs/formats.md, arithmetic.md, masking.md and adapters.md alone.

    python -m tests.support.independent_verifier BUNDLE_DIR genesis.json

It checks the input sets, the aggregators' signatures and the models, and trusts the validator quorum for the
ledger's other rules. It executes no governance: after a record that may change the config, it checks no
aggregator's signature and reproduces no later round, and says so on stderr. In a masked task, a rollback
counts as such a record, because it changes the baseline.
"""

import base64
import json
import math
import struct
import sys
import zlib
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from statistics import median_high, median_low

import numpy as np
from blake3 import blake3
from msgspec.msgpack import decode, encode
from nacl.signing import VerifyKey

from tests.support import independent_masking as masking

EPOCH, VIEW, HEIGHT, PARENT = range(4)
RECORDS_ROOT, STATE_DIGEST, HISTORY_ROOT, NEXT_VALIDATORS, IS_TRAILER = range(6, 11)
FIRST_INDEX = 4
STATE_FIELD_COUNTS = 6, 15, 16, 20
SEGMENT_ELEMENTS = 32768
DTYPES = {"float32": ("F32", 4), "float16": ("F16", 2), "bfloat16": ("BF16", 2), "uint32": ("U32", 4)}
# The types of changes that affect no weight, committee or aggregator key.
NEUTRAL_CHANGES = {
    "revoke_update",
    "annul_revocation",
    "erase_update",
    "dismiss_dispute",
    "roll_back",
    "rotate_group_key",
    "set_plan",
    "tag_model",
}


def require(condition, subject):
    if not condition:
        raise ValueError(f"wrong {subject}")


def get_tag(name):
    return f"fedvault/{name if '/' in name else '1/' + name}\0".encode()


def compute_digest(name, value):
    return blake3(get_tag(name) + encode(value)).digest()


def hash_node(left, right):
    return blake3(get_tag("merkle-node") + left + right).digest()


def compute_root(leaves):
    if len(leaves) <= 1:
        return leaves[0] if leaves else bytes(32)
    split = 1 << (len(leaves) - 1).bit_length() - 1
    return hash_node(compute_root(leaves[:split]), compute_root(leaves[split:]))


def compute_path_root(leaf, index, count, path):
    require(index < count and bool(path) == (count > 1), "path length")
    if count == 1:
        return leaf
    split = 1 << (count - 1).bit_length() - 1
    if index < split:
        return hash_node(compute_path_root(leaf, index, split, path[:-1]), path[-1])
    return hash_node(path[-1], compute_path_root(leaf, index - split, count - split, path[:-1]))


def decode_base64_fields(fields):
    other_names = ("model_fingerprint", "ciphertext", "round_keys")
    names = [name for name in fields if name.endswith("_key") or name in other_names]
    return fields | {name: base64.b64decode(fields[name]) for name in names if fields[name]}


def verify_quorum(votes, keys, message):
    signers, signatures = votes
    require(signers == sorted(set(signers) & set(range(len(keys)))), "signers")
    require(len(signers) >= len(keys) - (len(keys) - 1) // 3, "quorum")
    for signer, signature in zip(signers, signatures, strict=True):
        VerifyKey(keys[signer]).verify(message, signature)


def verify_commit(commit, epoch, keys, consortium_id):
    header, (*signed, votes), trailers = commit
    require(header[EPOCH] == epoch and not header[IS_TRAILER], "epoch")
    for trailer in trailers:
        require(trailer[IS_TRAILER] and trailer[PARENT] == compute_digest("header", header), "trailer")
        header = trailer
    require(signed == [epoch, header[VIEW], compute_digest("header", header)], "finalization")
    verify_quorum(votes, keys, get_tag("finalize") + consortium_id + encode(signed))


def select_members(config, role, states):
    members = [member for member in config["members"] if member.get("state", "active") in states]
    return [member for member in members if role in member.get("roles", [role])]


def verify_anchor(anchor, genesis, consortium_id):
    """Return the committed header, and the validator keys of each epoch."""
    epochs, commit = anchor
    validators = select_members(genesis["config"], "validator", ("active", "suspended"))
    epoch_keys = [[member["validator"]["public_key"] for member in validators]]
    for epoch, (epoch_commit, next_keys) in enumerate(epochs):
        verify_commit(epoch_commit, epoch, epoch_keys[-1], consortium_id)
        require(epoch_commit[0][NEXT_VALIDATORS] == compute_digest("validators", next_keys), "validators")
        epoch_keys.append(next_keys)
    if not epochs or commit != epochs[-1][0]:
        verify_commit(commit, len(epochs), epoch_keys[-1], consortium_id)
    return commit[0], epoch_keys


def read_committed_records(directory, header, history_path, committed):
    """Return the ledger index, the epoch and the record of each record after `header`."""
    data, offset, records = (directory / "blocks.bin").read_bytes(), 0, []
    while offset < len(data):
        end = offset + 4 + int.from_bytes(data[offset : offset + 4], "big")
        child, block_records = decode(data[offset + 4 : end])
        require(child[PARENT] == compute_digest("header", header), "parent block")
        leaves = [compute_digest("record", record) for record in block_records]
        require(child[RECORDS_ROOT] == compute_root(leaves), "records root")
        header, offset = child, end
        records += [
            (index, header[EPOCH], item) for index, item in enumerate(block_records, header[FIRST_INDEX])
        ]
    if header != committed:
        root = compute_path_root(
            compute_digest("header", header), header[HEIGHT], committed[HEIGHT], history_path
        )
        require(root == committed[HISTORY_ROOT], "history path")
    return records


def verify_state(state, header, subject):
    """Return all fields of the state: an export has only six while the others are empty."""
    require(compute_digest("state", state) == header[STATE_DIGEST], subject)
    require(
        len(state) == next((count for count in STATE_FIELD_COUNTS if not any(state[count:])), None), subject
    )
    return state if len(state) > 6 else [*state, None, [], None, [], [], 0, [], [], None]


def report_retractions(retractions, committed, first_index):
    """Print every rollback and the revocations from `first_index` on, and return the latter."""
    state, revocations, *_ = retractions
    link, rollbacks = verify_state(state, committed, "anchor state")[6:8]
    for entry in revocations:
        require(link == [entry[0], compute_digest("2/revocation-entry", entry)], "revocation")
        ledger_index, member, fingerprint, link, _, kind, _ = entry
        print(
            f"record {ledger_index} is the {kind} of update {fingerprint.hex()} of {member}", file=sys.stderr
        )
    require(link is None or link[0] < first_index, "revocation count")
    for ledger_index, ended_round, restored_round, task in rollbacks:
        print(
            f"record {ledger_index} rolled round {ended_round} back to {restored_round} in {task}",
            file=sys.stderr,
        )
    return revocations


def divide_up(dividend, divisor):
    return -(-dividend // divisor)


class Layout:
    """The canonical payload of a spec's `tensors` in `dtype`, and its division into slices."""

    def __init__(self, tensors, dtype):
        self.dtype, (dtype_name, self.element_bytes) = dtype, DTYPES[dtype]
        entries, offset = {}, 0
        for name, shape in sorted(tensors):
            end = offset + math.prod(shape) * self.element_bytes
            entries[name], offset = {"dtype": dtype_name, "shape": shape, "data_offsets": [offset, end]}, end
        text = json.dumps(entries, separators=(",", ":"), ensure_ascii=False).encode()
        text += b" " * (-(8 + len(text)) % 64)
        self.header, self.element_count = struct.pack("<Q", len(text)) + text, offset // self.element_bytes
        self.length = len(self.header) + offset
        segment_count = divide_up(self.element_count, SEGMENT_ELEMENTS)
        self.slice_elements = SEGMENT_ELEMENTS * min(max((segment_count + 40) // 80, 1), 16)
        self.slice_count = max(divide_up(self.element_count, self.slice_elements), 1)

    def compute_fingerprint(self, payload, version):
        if version == 1:
            return blake3(payload).digest()
        header, data = payload[: len(self.header)], payload[len(self.header) :]
        data_step, header_step = (
            self.slice_elements * self.element_bytes,
            divide_up(len(header), self.slice_count),
        )
        shape = struct.pack("<3Q", len(header), self.element_count, self.element_bytes)
        hasher = blake3(get_tag("2/fingerprint") + shape)
        for index in range(self.slice_count):
            slice_hasher = blake3(data[index * data_step : (index + 1) * data_step])
            slice_hasher.update(header[index * header_step : (index + 1) * header_step])
            hasher.update(slice_hasher.digest())
        return hasher.digest()

    def read_payload(self, directory, fingerprint, versions, checks_header=True):
        payload = (directory / "payloads" / f"{fingerprint.hex()}.safetensors").read_bytes()
        require(len(payload) == self.length, "payload layout")
        require(payload.startswith(self.header) or not checks_header, "payload layout")
        fingerprints = [self.compute_fingerprint(payload, version) for version in versions]
        require(fingerprint in fingerprints, "payload fingerprint")
        return payload

    def decode_elements(self, payload):
        data = payload[len(self.header) :]
        if self.dtype == "bfloat16":
            return (np.frombuffer(data, "<u2").astype(np.uint32) << 16).view(np.float32).astype(np.float64)
        return np.frombuffer(data, f"<f{self.element_bytes}").astype(np.float64)


def split_round_id(round_id):
    return ("default", round_id) if isinstance(round_id, int) else tuple(round_id)


def select_task(config, name):
    """Return the config with that task's settings as `task`, and only its trainers and aggregators."""
    tasks = config.get("tasks", {})
    settings = [tasks.get("selected", {}), *(item["task"] for item in tasks.get("others", []))]
    (task,) = (item for item in settings if item.get("name", "default") == name)
    rounds = next(
        (item["rounds"] for item in tasks.get("others", []) if item["task"] == task), config["rounds"]
    )
    weights = {member["name"]: member["weight"] for member in select_members(config, "trainer", ("active",))}
    if "participants" in task:
        weights = {
            item["member"]: item["weight"] for item in task["participants"] if item["member"] in weights
        }
    aggregators = [
        item for item in config["aggregators"] if item in weights or not config.get("members_aggregate")
    ]
    return config | {"task": task, "rounds": rounds, "weights": weights, "aggregators": aggregators}


def get_round_id(record):
    match record:
        case (
            ["update" | "masked_update", [_, [[[round_id, *_], _], *_], *_], *_]
            | ["decision", [round_id, *_], _]
            | ["model" | "masked_model", [_, [round_id, *_], *_], *_]
            | ["close" | "timed_close" | "absence" | "overdue" | "exclusion" | "failure", round_id, *_]
        ):
            return round_id
    return None


def list_committees(config, slice_count, absent_aggregators, overdue_count):
    """Return the set of aggregator names for each slice."""
    regions = {member["name"]: member["region"] for member in config["members"]}
    counts = Counter(regions[name] for name in config["aggregators"])
    names = sorted(config["aggregators"], key=lambda name: (-counts[regions[name]], regions[name], name))
    stride = max(counts.values())
    ring = [name for start in range(stride) for name in names[start::stride]]
    committees = []
    for index in range(slice_count):
        start, committee = index * len(ring) // slice_count, set()
        for name in ring[start:] + ring[:start]:
            if (
                len(committee - absent_aggregators)
                < (2**overdue_count + 1) * config["aggregator_threshold"] - 1
            ):
                committee.add(name)
        committees.append(committee)
    return committees


@dataclass
class Round:
    """A round's config, if known, and its records. `updates` maps a member to its fingerprint and parent."""

    config: dict | None
    updates: dict = field(default_factory=dict)
    close_index: int = 0
    absent_aggregators: set = field(default_factory=set)
    overdue_count: int = 0
    unreadable_members: set = field(default_factory=set)
    decision: list | None = None
    manifest: list | None = None
    version: int | None = None
    maskings: dict = field(default_factory=dict)
    seeds: bytes = b""
    has_failed: bool = False


class RecordReader:
    """A pass over a bundle's records, which fills `rounds` and checks what aggregators signed.

    `config` is the config in force, or None once it is unknown.
    """

    def __init__(self, consortium_id, config, slice_count, epoch_keys, revocations):
        self.consortium_id, self.config, self.version = consortium_id, config, config.get("version", 1)
        self.slice_count, self.epoch_keys, self.revocations = slice_count, epoch_keys, revocations
        self.task, self.rounds = (
            config["task"].get("name", "default"),
            defaultdict(lambda: Round(self.config)),
        )

    def read_record(self, ledger_index, epoch, record):
        if (round_id := get_round_id(record)) is not None:
            task, number = split_round_id(round_id)
            if task != self.task:
                return
        match record:
            case ["update", [_, [[[_, member, *_], _], fingerprint, parent, *_], *_], _]:
                self.rounds[number].updates[member] = fingerprint, parent
            case [
                "masked_update",
                [_, [[[_, member, *_], _], fingerprint, parent, *_, [_, claims]], *_],
                _,
                approvals,
            ]:
                self.rounds[number].updates[member] = fingerprint, parent
                self.rounds[number].maskings[member] = claims
                self.verify_approvals(number, approvals, [round_id, member, fingerprint, claims])
            case ["failure", _, reason, signatures]:
                digest = compute_digest("2/decision", self.rounds[number].decision)
                self.verify_signers(number, signatures, "4/round-failure", [round_id, digest, reason])
                self.rounds[number].has_failed = True
            case ["revocation", [round_id, member, fingerprint, _], _]:
                self.revocations.append([ledger_index, member, fingerprint, None, round_id, "revocation"])
            case ["close" | "timed_close", *_]:
                self.rounds[number].close_index = ledger_index
            case ["absence", _, member, votes]:
                message = self.build_message("2/absence", [epoch, round_id, member])
                verify_quorum(votes, self.epoch_keys[epoch], message)
                self.rounds[number].absent_aggregators.add(member)
            case ["overdue", _, count, votes]:
                message = self.build_message("3/overdue", [epoch, round_id, count])
                verify_quorum(votes, self.epoch_keys[epoch], message)
                self.rounds[number].overdue_count = count
            case ["exclusion", _, member, signatures]:
                claim = [round_id, member]
                if decision := self.rounds[number].decision:
                    claim.append(compute_digest("2/decision", decision))
                self.verify_signers(number, signatures, "exclusion", claim, self.slice_count)
                self.rounds[number].unreadable_members.add(member)
            case ["decision", decision, signatures]:
                self.verify_signers(number, signatures, "2/decision", decision)
                self.rounds[number].decision = decision
            case ["model" | "masked_model", [_, manifest, attestations, *_], _, *seeds]:
                self.rounds[number].seeds = b"".join(seeds)
                self.verify_signers(number, attestations, "attestation", manifest)
                self.rounds[number].manifest, self.rounds[number].version = manifest, self.version
                self.verify_manifest(self.rounds[number])
            case ["upgrade", version, *_]:
                self.version = version
            case ["upgrade_3"]:
                self.version = 3
            case ["upgrade_4"]:
                self.version = 4
            case ["proposal" | "approval", [*_, changes], *_] | ["edit", _, _, changes, _]:
                is_masked = self.config and self.config["rounds"].get("privacy") == "masked"
                neutral = NEUTRAL_CHANGES - {"roll_back", "set_plan"} if is_masked else NEUTRAL_CHANGES
                if self.config and not {change["type"] for change in changes} <= neutral:
                    print(f"aggregator signatures after record {ledger_index} are unchecked", file=sys.stderr)
                    self.config = None

    def build_message(self, tag_name, value):
        return get_tag(tag_name) + self.consortium_id + encode(value)

    def verify_approvals(self, round_number, approvals, claim):
        if (config := self.rounds[round_number].config) is None:
            return
        inspectors = [
            item for item in config["tasks"]["inspectors"] if item.get("state", "active") == "active"
        ]
        keys = {item["name"]: item["endpoint"]["public_key"] for item in inspectors}
        require(2 * len(keys.keys() & dict(approvals)) > len(keys), "approval count")
        for name, signature in approvals:
            VerifyKey(keys[name]).verify(self.build_message("4/inspection", claim), signature)

    def verify_signers(self, round_number, signatures, tag_name, value, committee_count=1):
        """Check that the threshold signed `value`, all from one of the first `committee_count` committees."""
        if self.config is None:
            return
        names, groups = [name for name, _ in signatures], [set(self.config["aggregators"])]
        require(names == sorted(set(names)), "signer order")
        require(len(names) >= self.config["aggregator_threshold"], "signer count")
        if self.version > 1:
            groups = list_committees(
                self.config,
                self.slice_count,
                self.rounds[round_number].absent_aggregators,
                self.rounds[round_number].overdue_count,
            )
        require(any(set(names) <= group for group in groups[:committee_count]), "committee")
        members = {member["name"]: member for member in self.config["members"]}
        for name, signature in signatures:
            key = VerifyKey(members[name]["aggregator"]["endpoint"]["public_key"])
            key.verify(self.build_message(tag_name, value), signature)

    def verify_manifest(self, ended):
        _, parent, _, inputs, excluded, _ = ended.manifest
        entries = sorted(
            (item for item in self.revocations if item[0] < ended.close_index), key=lambda item: item[0]
        )
        kinds = {(member, item): kind for _, member, item, _, _, kind, *_ in entries}
        revoked = {update for update, kind in kinds.items() if kind != "annulment"}
        input_set = {
            member: item for member, item in ended.updates.items() if (member, item[0]) not in revoked
        }
        require(all(input_set.get(item[0]) == (item[1], parent) for item in inputs), "input set")
        # Only the retractions show an executed `revoke_update`, and a version 1 state has none.
        require(
            ended.version == 1 or sorted(item[0] for item in inputs + excluded) == sorted(input_set),
            "input set",
        )
        unreadable_members = {member for member, reason in excluded if reason == "unreadable"}
        require(unreadable_members == ended.unreadable_members, "unreadable members")
        require(ended.decision in (None, [*ended.manifest[:-1], None]), "decision")


def compute_norm(delta):
    squares = np.pad(delta * delta, (0, -len(delta) % SEGMENT_ELEMENTS)).reshape(-1, SEGMENT_ELEMENTS)
    while (half := squares.shape[1] // 2) >= 32:
        squares = squares[:, :half] + squares[:, half:]
    return math.sqrt(math.fsum(math.fsum(row) for row in squares))


def compute_expected_factors(rule, norms, sizes):
    roots = [math.sqrt(size / min(sizes)) for size in sizes]
    scales = [root * math.sqrt(root) for root in roots]

    def compute_bound(index):
        others = [other for other, norm in enumerate(norms) if norm and other != index]
        if not others or rule in ("mean", "trimmed_mean"):
            return math.inf
        if rule == "clipped_mean":
            return 2 * median_low(filter(None, norms))
        other_norms = [norms[other] for other in others]
        predicted = scales[index] * median_high(norms[other] / scales[other] for other in others)
        return 2 * min(max(predicted, median_low(other_norms)), 32 * median_high(other_norms))

    return [
        bound / norm if norm > (bound := compute_bound(index)) else 1.0 for index, norm in enumerate(norms)
    ]


def compute_model(rule, parent, updates, weights, config):
    if rule == "trimmed_mean":
        trim_count = len(updates) // 3
        rows = np.sort(updates, axis=0)[trim_count : len(updates) - trim_count]
        return sum(rows, np.zeros_like(parent)) / len(rows)
    norms = [compute_norm(update - parent) for update in updates]
    sizes = [1] * len(weights) if "steps" in dict(config["task"].get("plan", ())) else weights
    factors, total_weight = compute_expected_factors(rule, norms, sizes), sum(config["weights"].values())
    multipliers = [weight / total_weight * 2.0**55 for weight in weights]
    total = np.zeros(len(parent), np.int64)
    for update, multiplier, factor in zip(updates, multipliers, factors, strict=True):
        total += np.rint((update - parent) * (multiplier * factor)).astype(np.int64)
    return parent + total.astype(np.float64) / math.fsum(multipliers)


class MaskedTask:
    """The arithmetic of consecutive masked rounds. `pinned` is the first one's MaskedRound, if any."""

    def __init__(self, directory, spec, pinned):
        tensors, self.min_default_bound = spec[1], 32 if list_variances(spec) else 0
        self.directory, self.tensor_sizes = directory, [math.prod(shape) for _, shape in sorted(tensors)]
        self.layout = Layout([["masked_words", [sum(self.tensor_sizes)]]], "uint32")
        self.parent_norms, self.later_norms = pinned[2:4] if pinned else (None, None)

    def verify_decision(self, ended, sizes):
        """Return the wrapping sum of the inputs' words."""
        _, _, (_, (norms, growth)), inputs, excluded, _ = ended.decision
        reasons = {
            member: reason for member, reason in excluded if reason in ("unreadable", "corrupt_payload")
        }
        total, measured = np.zeros(self.layout.element_count, np.uint32), {}
        for member in sorted({item[0] for item in inputs + excluded} - reasons.keys()):
            fingerprint, claims = ended.updates[member][0], ended.maskings[member]
            payload = self.layout.read_payload(self.directory, fingerprint, [4], checks_header=False)
            words = np.frombuffer(payload, "<u4", offset=len(self.layout.header))
            if not payload.startswith(self.layout.header):
                reasons[member] = "spec_mismatch"
            elif masking.compute_projection(member, fingerprint, claims, words) != claims[masking.PROJECTION]:
                reasons[member] = "projection_mismatch"
            else:
                measured[member] = claims
            total += words * np.uint32(member not in dict(excluded))
        reasons |= dict.fromkeys(masking.list_seed_mismatches(measured, sorted(sizes)), "seed_mismatch")
        expected_norms = {name: item[masking.NORM] for name, item in measured.items() if name not in reasons}
        factors = {name: item[masking.CLIP_FACTOR] for name, item in measured.items()}
        reasons |= dict.fromkeys(masking.list_over_bound(expected_norms, factors, sizes), "over_bound")
        require(dict(excluded) == reasons and dict(norms) == expected_norms, "exclusions")
        parent_norms = dict(self.parent_norms[0]) if self.parent_norms else {}
        require(growth == masking.compute_growth(expected_norms, parent_norms), "growth")
        return total

    def compute_model(self, ended, parent, total, sizes):
        weights, baseline = ended.config["weights"], self.later_norms or self.parent_norms
        default_bound = max(0.01 * math.sqrt(len(total)), self.min_default_bound)
        initial_bound = ended.config["rounds"].get("initial_bound") or default_bound
        bounds = masking.compute_bounds(
            baseline and (dict(baseline[0]), baseline[1]), sizes, initial_bound, weights, len(total)
        )
        step, inputs = (
            masking.compute_step(bounds, weights),
            {item[0]: ended.maskings[item[0]] for item in ended.decision[3]},
        )
        total = masking.unmask_sum(total, inputs, sorted(sizes), ended.seeds, self.layout.slice_elements)
        require(masking.is_sum_within_limit(total, inputs, weights, step), "norm of the sum")
        mean_step = step / sum(weights[name] for name in inputs)
        return masking.compute_model(parent, total, mean_step, ended.config["rounds"].get("delta_bits", 16))

    def reproduce_round(self, ended, parent):
        """Return the model's elements, or None without `parent`, the float32 elements."""
        config = ended.config
        is_equal = ended.decision[2][0] == "clipped_mean" or "steps" in dict(config["task"].get("plan", ()))
        sizes = dict.fromkeys(config["weights"], 1) if is_equal else config["weights"]
        total = self.verify_decision(ended, sizes)
        return None if parent is None else self.compute_model(ended, parent, total, sizes)

    def advance_baseline(self, ended):
        listed, growth = ended.decision[2][1]
        factors = {item[0]: item[3] for item in ended.decision[3]}
        norms = list(masking.limit_norms(dict(listed), factors).items()), growth
        if ended.manifest and ended.manifest[-1]:
            self.parent_norms, self.later_norms = norms, None
        elif len(norms[0]) >= ended.config["rounds"]["min_updates"]:
            self.later_norms = norms


def list_variances(spec):
    return json.loads(spec[2] or "{}").get("fedvault_format", {}).get("nonnegative", ())


def raise_variances(spec, parent, model):
    tensors, names, start = spec[1], list_variances(spec), 0
    for name, shape in sorted(tensors):
        part = slice(start, start := start + math.prod(shape))
        if name in names:
            floors = parent[part] / np.float32(16)
            model[part] = np.where(model[part] < floors, floors, model[part])
    return model


def reproduce_models(directory, genesis, rounds, opening_parent, erased, masked_task):
    dtype, tensors, _ = genesis["spec"]
    layout, model_layout = Layout(tensors, dtype), Layout(tensors, "float32")
    # A parent from before the bundle has any version since that of the genesis.
    versions, fingerprints = defaultdict(lambda: range(min(genesis["version"], 2), 3)), {}

    def read_model(fingerprint):
        return model_layout.read_payload(directory, fingerprint, versions[fingerprint])

    def verify_initial_model(payload):
        fingerprint = model_layout.compute_fingerprint(payload, genesis["version"])
        require(fingerprint == genesis["model_fingerprint"], "model 0")

    for ended in rounds:
        is_masked = ended.config and ended.decision and isinstance(ended.decision[2], list)
        if not (ended.manifest and ended.manifest[-1]):
            if is_masked:
                if (ended.manifest or ended.has_failed) and not any(
                    item[0] == ended.decision[0] for item in erased
                ):
                    masked_task.reproduce_round(ended, None)
                masked_task.advance_baseline(ended)
            continue
        round_id, parent_fingerprint, rule, inputs, _, (fingerprint, *_) = ended.manifest
        round_number = split_round_id(round_id)[1]
        versions[fingerprint] = [ended.version]
        model = read_model(fingerprint)
        if round_number == 0:
            verify_initial_model(model)
            continue
        parent = read_model(parent_fingerprint)
        if opening_parent == [0, parent_fingerprint]:
            verify_initial_model(parent)
        if ended.config is None:
            print(
                f"round {round_number} is not reproduced: export it alone, with its config", file=sys.stderr
            )
            continue
        if any([round_id, item[0]] in erased for item in inputs):
            print(f"round {round_number} is not reproduced: an input is erased", file=sys.stderr)
            elements = None
        elif is_masked:
            elements = masked_task.reproduce_round(ended, model_layout.decode_elements(parent).astype("<f4"))
        else:
            payloads = (layout.read_payload(directory, item[1], [ended.version]) for item in inputs)
            updates, weights = list(map(layout.decode_elements, payloads)), [item[2] for item in inputs]
            elements = compute_model(
                rule, model_layout.decode_elements(parent), updates, weights, ended.config
            )
        if is_masked:
            masked_task.advance_baseline(ended)
        if elements is None:
            continue
        elements = raise_variances(
            genesis["spec"], model_layout.decode_elements(parent).astype("<f4"), elements.astype("<f4")
        )
        require(model == model_layout.header + elements.tobytes(), "model fingerprint")
        fingerprints[round_number] = fingerprint.hex()
    return fingerprints


def verify_bundle(directory, genesis_path):
    """Return the reproduced fingerprint of each round that has a model and a parent."""
    genesis = json.loads(Path(genesis_path).read_text())["genesis"]
    genesis = json.loads(json.dumps(genesis), object_hook=decode_base64_fields)
    version, _, data = (directory / "proof.bin").read_bytes().partition(b"\n")
    require(version == b"fedvault bundle 1", "version")
    consortium_id, kind, (header, state, configs, _), history_path, anchor, *optional = decode(data)
    require(kind == "rounds", "kind")
    retractions, (task,) = optional[:1], optional[1:] or ["default"]
    require(consortium_id == compute_digest("genesis", genesis), "consortium id")
    committed, epoch_keys = verify_anchor(anchor, genesis, consortium_id)
    records = read_committed_records(directory, header, history_path, committed)
    _, record_count, config_digest, round_state, *fields = verify_state(state, header, "state")
    round_states = {
        split_round_id(item[0])[0]: item for item in (round_state, *(item[0] for item in fields[6]))
    }
    round_id, round_config_digest, parent, *_ = round_states[task]
    require(retractions or genesis["version"] == 1, "retractions")
    revocations = report_retractions(*retractions, committed, record_count) if retractions else []
    configs = {compute_digest("config", config): config for config in configs}
    require(set(configs) == {config_digest, *(item[1] for item in round_states.values())}, "configs")
    config, round_config = (select_task(configs[item], task) for item in (config_digest, round_config_digest))
    if definition := config["task"].get("definition"):
        spec = decode(zlib.decompress(definition[0]))
        genesis = {"version": 2, "spec": spec, "model_fingerprint": definition[1]}
    dtype, tensors, _ = genesis["spec"]
    slice_count = Layout(tensors, dtype).slice_count
    reader = RecordReader(consortium_id, config, slice_count, epoch_keys, revocations)
    reader.rounds[split_round_id(round_id)[1]] = Round(round_config)
    for item in records:
        reader.read_record(*item)
    pinned = next((item for item in (fields[12] if len(fields) > 12 else ()) if item[0] == round_id), None)
    erased = [[item[4], item[1]] for item in revocations if item[5] == "erasure"]
    return reproduce_models(
        directory,
        genesis,
        reader.rounds.values(),
        parent,
        erased,
        MaskedTask(directory, genesis["spec"], pinned),
    )


if __name__ == "__main__":
    print(json.dumps(verify_bundle(Path(sys.argv[1]), sys.argv[2]), indent=1))
