"""Reproduces the models of a bundle from docs/formats.md and docs/arithmetic.md, without fedvault.

    python independent_verifier.py BUNDLE_DIR genesis.json

It trusts the validator quorum for the ledger's rules, and uses the first round's total weight throughout.
"""

import base64
import json
import math
import sys
from pathlib import Path

import numpy as np
from blake3 import blake3
from msgspec.msgpack import decode, encode
from nacl.signing import VerifyKey

EPOCH, VIEW, HEIGHT, PARENT = range(4)
RECORDS_ROOT, STATE_DIGEST, HISTORY_ROOT, NEXT_VALIDATORS, IS_TRAILER = range(6, 11)


def require(condition, subject):
    if not condition:
        raise ValueError(f"wrong {subject}")


def get_tag(name):
    return f"fedvault/{name if name.startswith('2/') else '1/' + name}\0".encode()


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
    names = [name for name in fields if name.endswith("_key") or name in ("model_fingerprint", "ciphertext")]
    return fields | {name: base64.b64decode(fields[name]) for name in names if fields[name]}


def verify_commit(commit, epoch, keys, consortium_id):
    header, (*signed, (signers, signatures)), trailers = commit
    require(header[EPOCH] == epoch and not header[IS_TRAILER], "epoch")
    for trailer in trailers:
        require(trailer[IS_TRAILER] and trailer[PARENT] == compute_digest("header", header), "trailer")
        header = trailer
    require(signed == [epoch, header[VIEW], compute_digest("header", header)], "finalization")
    require(signers == sorted(set(signers) & set(range(len(keys)))), "signers")
    require(len(signers) >= len(keys) - (len(keys) - 1) // 3, "quorum")
    for signer, signature in zip(signers, signatures, strict=True):
        VerifyKey(keys[signer]).verify(get_tag("finalize") + consortium_id + encode(signed), signature)


def select_members(config, role):
    return [member for member in config["members"] if role in member.get("roles", [role])]


def verify_anchor(anchor, genesis, consortium_id):
    epochs, commit = anchor
    keys = [member["validator"]["public_key"] for member in select_members(genesis["config"], "validator")]
    for epoch, (epoch_commit, next_keys) in enumerate(epochs):
        verify_commit(epoch_commit, epoch, keys, consortium_id)
        require(epoch_commit[0][NEXT_VALIDATORS] == compute_digest("validators", next_keys), "validators")
        keys = next_keys
    if not epochs or commit != epochs[-1][0]:
        verify_commit(commit, len(epochs), keys, consortium_id)
    return commit[0]


def read_committed_records(directory, header, history_path, committed):
    data, offset, records = (directory / "blocks.bin").read_bytes(), 0, []
    while offset < len(data):
        end = offset + 4 + int.from_bytes(data[offset : offset + 4], "big")
        child, block_records = decode(data[offset + 4 : end])
        require(child[PARENT] == compute_digest("header", header), "parent block")
        leaves = [compute_digest("record", record) for record in block_records]
        require(child[RECORDS_ROOT] == compute_root(leaves), "records root")
        header, offset = child, end
        records += block_records
    if header != committed:
        root = compute_path_root(
            compute_digest("header", header), header[HEIGHT], committed[HEIGHT], history_path
        )
        require(root == committed[HISTORY_ROOT], "history path")
    return records


def report_retractions(retractions, committed, first_index):
    """Check that no revocation from `first_index` on is missing, and print them and every rollback."""
    state, revocations = retractions
    require(compute_digest("state", state) == committed[STATE_DIGEST], "anchor state")
    link, rollbacks = state[6] if len(state) > 6 else None, state[7] if len(state) > 7 else []
    for entry in revocations:
        require(link == [entry[0], compute_digest("2/revocation-entry", entry)], "revocation")
        ledger_index, member, fingerprint, link = entry
        print(f"record {ledger_index} revoked update {fingerprint.hex()} of {member}", file=sys.stderr)
    require(link is None or link[0] < first_index, "revocation count")
    for ledger_index, ended_round, restored_round in rollbacks:
        print(f"record {ledger_index} rolled round {ended_round} back to {restored_round}", file=sys.stderr)


def read_payload(directory, fingerprint, dtype):
    """Return the header's bytes, and the elements as float64."""
    data = (directory / "payloads" / f"{fingerprint.hex()}.safetensors").read_bytes()
    require(blake3(data).digest() == fingerprint, "payload fingerprint")
    start = 8 + int.from_bytes(data[:8], "little")
    if dtype == "bfloat16":
        elements = (np.frombuffer(data[start:], "<u2").astype(np.uint32) << 16).view(np.float32)
    else:
        elements = np.frombuffer(data[start:], {"float32": "<f4", "float16": "<f2"}[dtype])
    return data[:start], elements.astype(np.float64)


def compute_norm(delta):
    squares = np.pad(delta * delta, (0, -len(delta) % 32768)).reshape(-1, 32768)
    while (half := squares.shape[1] // 2) >= 32:
        squares = squares[:, :half] + squares[:, half:]
    return math.sqrt(math.fsum(math.fsum(row) for row in squares))


def compute_model(rule, parent, updates, weights, total_weight):
    if rule == "trimmed_mean":
        trim_count = len(updates) // 3
        rows = np.sort(updates, axis=0)[trim_count : len(updates) - trim_count]
        return sum(rows, np.zeros_like(parent)) / len(rows)
    norms = [compute_norm(update - parent) for update in updates]
    nonzero = sorted(norm for norm in norms if norm > 0)
    bound = 2 * nonzero[(len(nonzero) - 1) // 2] if nonzero and rule == "clipped_mean" else math.inf
    multipliers = [weight / total_weight * 2.0**55 for weight in weights]
    total = np.zeros(len(parent), np.int64)
    for update, multiplier, norm in zip(updates, multipliers, norms, strict=True):
        total += np.rint((update - parent) * (multiplier * (bound / norm if norm > bound else 1))).astype(
            np.int64
        )
    return parent + total.astype(np.float64) / math.fsum(multipliers)


def verify_bundle(directory, genesis_path):
    """Return the reproduced fingerprint of each round that has a model and a parent."""
    genesis = json.loads(Path(genesis_path).read_text())["genesis"]
    genesis = json.loads(json.dumps(genesis), object_hook=decode_base64_fields)
    version, _, data = (directory / "proof.bin").read_bytes().partition(b"\n")
    require(version == b"fedvault bundle 1", "version")
    consortium_id, _, (header, state, configs, _), history_path, anchor, *retractions = decode(data)
    require(consortium_id == compute_digest("genesis", genesis), "consortium id")
    committed = verify_anchor(anchor, genesis, consortium_id)
    records = read_committed_records(directory, header, history_path, committed)
    require(retractions or genesis["version"] == 1, "retractions")
    if retractions:
        report_retractions(*retractions, committed, state[1])
    require(compute_digest("state", state) == header[STATE_DIGEST], "state")
    config = {compute_digest("config", config): config for config in configs}[state[3][1]]
    total_weight = sum(
        member["weight"] for member in select_members(config, "trainer") if "state" not in member
    )
    fingerprints, certified, input_set = {}, set(), set()
    for kind, body, *_ in records:
        if kind == "update":
            (blob_header, _), fingerprint, *_ = body[1]
            certified.add((blob_header[1], fingerprint))
        elif kind == "revocation":
            certified.discard((body[1], body[2]))
        elif kind == "close":
            input_set, certified = certified, set()
        elif kind == "model":
            round_number, parent_fingerprint, rule, inputs, _, model = body[1]
            require({(item[0], item[1]) for item in inputs} <= input_set, "input set")
            if model and parent_fingerprint:
                payload_header, parent = read_payload(directory, parent_fingerprint, "float32")
                updates = [read_payload(directory, item[1], genesis["spec"][0])[1] for item in inputs]
                elements = compute_model(rule, parent, updates, [item[2] for item in inputs], total_weight)
                fingerprint = blake3(payload_header + elements.astype("<f4").tobytes()).digest()
                require(fingerprint == model[0], "model fingerprint")
                fingerprints[round_number] = fingerprint.hex()
    return fingerprints


if __name__ == "__main__":
    print(json.dumps(verify_bundle(Path(sys.argv[1]), sys.argv[2]), indent=1))
