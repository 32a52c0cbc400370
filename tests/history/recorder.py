"""The public client's calls, each appended to the history. Every method returns (value, error code)."""

from functools import partial

from tests.history.lineage import UNKNOWN
from tests.history.payloads import PayloadStore, compute_fingerprint, compute_json_digest, encode_payload
from tests.support.independent_masking import derive_adapter_tag

RETRYABLE_CODES = {"timeout", "no_quorum", "no_capacity", "unavailable"}


def _convert_to_json(value):
    return value.to_json()


def _describe_model(model):
    revoked = model.revoked_inputs
    return {
        "round": model.round_number,
        "next_round": model.next_round,
        "fingerprint": model.fingerprint,
        "content_hash": compute_fingerprint(encode_payload(model.tensors)),
        "manifest_digest": compute_json_digest(model.manifest.to_json()),
        "is_final": model.is_final,
        "rolled_back_index": model.rolled_back_index,
        "revoked_inputs": UNKNOWN if revoked == UNKNOWN else [(x.round_number, x.member) for x in revoked],
    }


def get_update_payload(update):
    return bytes(update.payload) if update.masking else encode_payload(update.tensors)


def _describe_update(update):
    return update.to_json() | {"content_hash": compute_fingerprint(get_update_payload(update))}


def _describe_log(entries):
    return {"count": len(entries), "digest": compute_json_digest([entry.to_json() for entry in entries])}


def save_tags(directory, home, fingerprint):
    """Record the adapter's tag under each secret that `home` has now."""
    for secret in home.load_secrets("decryption"):
        tag = derive_adapter_tag(secret, bytes.fromhex(fingerprint))
        PayloadStore(directory).save_tag(tag.hex(), fingerprint)


class Recorder:
    """A recorder of one client's calls. `labels` are added to the arguments of every event."""

    def __init__(self, client, writer, timeout, **labels):
        self.client, self.writer, self.timeout, self.labels = client, writer, timeout, labels

    def _call(self, operation, arguments, function, describe=_convert_to_json, start=None):
        arguments = {"timeout": self.timeout} | arguments | self.labels
        return self.writer.record_call(
            operation, arguments, lambda: function(timeout=arguments["timeout"]), describe, start
        )

    def submit_update(self, tensors, round_number, true_parent, skip_checks=False, timeout=None, parent=None):
        """Name the Model `parent` if it is given, and otherwise `round_number`.

        `true_parent`, which only the checker gets, is the round of the model that `tensors` start from.
        """
        payload = encode_payload(tensors)
        if self.client.home.genesis.config.is_masked:
            PayloadStore(self.writer.directory).save(payload)
            save_tags(self.writer.directory, self.client.home, compute_fingerprint(payload))
        arguments = {
            "round": round_number,
            "member": self.writer.client,
            "fingerprint": compute_fingerprint(payload),
            "true_parent": true_parent,
            "parent": parent.round_number if parent else None,
            "skip_checks": skip_checks,
            "timeout": timeout or self.timeout,
        }
        target = {"parent": parent} if parent else {"round_number": round_number}
        return self._call(
            "submit",
            arguments,
            partial(self.client.submit_update, tensors, skip_checks=skip_checks, **target),
        )

    def revoke_update(self, round_number):
        return self._call(
            "revoke",
            {"round": round_number, "member": self.writer.client},
            lambda timeout: self.client.revoke_update(round_number, reason="load test", timeout=timeout),
        )

    def get_model(self, round_number=None):
        return self._call(
            "get_model",
            {"round": round_number},
            lambda timeout: self.client.get_model(round_number, timeout=timeout),
            _describe_model,
        )

    def wait_for_model(self, round_number):
        return self._call(
            "wait_for_model",
            {"round": round_number},
            lambda timeout: self.client.wait_for_model(round_number, timeout=timeout),
            _describe_model,
        )

    def get_update(self, round_number, member):
        return self._call(
            "get_update",
            {"round": round_number, "member": member},
            lambda timeout: self.client.get_update(round_number, member=member, timeout=timeout),
            _describe_update,
        )

    def get_round(self, round_number=None):
        return self._call(
            "get_round",
            {"round": round_number},
            lambda timeout: self.client.get_round(round_number, timeout=timeout),
        )

    def list_evidence(self):
        return self._call(
            "list_evidence", {}, self.client.list_evidence, lambda items: list(map(_convert_to_json, items))
        )

    def list_records(self, validator=None, first_index=0, restarted_at=None):
        """`restarted_at` is when `validator`, which now reports `ready`, started from a damaged disk."""
        return self._call(
            "list_records",
            {"validator": validator, "first_index": first_index, "is_ready": restarted_at is not None},
            lambda timeout: self.client.list_records(validator, first_index=first_index, timeout=timeout),
            _describe_log,
            restarted_at,
        )

    def read_ledger(self):
        """Record every entry of the log. The last such event is the reference for all other events."""
        return self._call(
            "read_ledger", {}, self.client.list_records, lambda items: list(map(_convert_to_json, items))
        )
