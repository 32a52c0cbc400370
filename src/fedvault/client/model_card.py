"""The README.md of a saved model."""

import json
import re
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING

from fedvault.adapters.base_config import BaseConfig
from fedvault.adapters.base_model import get_base_config, get_base_digest, get_base_name
from fedvault.adapters.checkpoints import CHECKPOINT_FILE, open_checkpoint
from fedvault.adapters.directory import find_adapter_directory, is_adapter_path
from fedvault.adapters.exports import TASK_KEY
from fedvault.adapters.writer import CARD_FILE
from fedvault.errors import InvalidInputError
from fedvault.formats.model_formats import get_model_format
from fedvault.runtime.dates import format_time

if TYPE_CHECKING:
    from fedvault.client.results import Model

_TEMPLATE = """\
---
{front_matter}
---

# Model {number} of the task `{task}`

| Field | Value |
| --- | --- |
{rows}

## Verification

This file proves nothing by itself. Run the commands in this directory.

A participant or auditor compares the model's files with the ledger, and learns of every later rollback,
revocation and dispute:

```sh
fedvault model verify . --round {number} --task {task} --home HOME
```

Anyone else needs the genesis file, and the bundle that an auditor writes with
`fedvault audit export --round {number} --task {task} --output BUNDLE`. The first command recomputes the model
offline. {offline_check}
"""
_PAYLOAD_CHECK = """\
Both must print the fingerprint above. Use `b3sum` as the second for a model of release 0.1.

```sh
fedvault audit verify BUNDLE --genesis GENESIS_FILE
fedvault fingerprint adapter_model.safetensors
```"""
_EXPORT_CHECK = """\
It must print the fingerprint above, and also compares the files here with that model.

```sh
fedvault audit verify BUNDLE --genesis GENESIS_FILE --model .
```"""


def _quote_text(text: str) -> str:
    """Return a JSON string as a code span, without a character that ends the span or its table cell."""
    characters = json.dumps(text, ensure_ascii=False)
    escaped = (
        item if item.isprintable() and item not in "`|<" else f"\\u{ord(item):04x}" for item in characters
    )
    return f"`{''.join(escaped)}`"


def _search_card(adapter_path: Path, pattern: str) -> str | None:
    with suppress(OSError, InvalidInputError):
        is_checkpoint = (adapter_path / CHECKPOINT_FILE).is_file() and not is_adapter_path(adapter_path)
        directory = adapter_path if is_checkpoint else find_adapter_directory(adapter_path)
        card = (directory / CARD_FILE).read_text(errors="replace")
        if match := re.search(pattern, card, re.MULTILINE):
            return match[1]
    return None


def read_card_task(adapter_path: Path) -> str | None:
    """Return the task that a saved model's metadata or card names, if it has one."""
    with suppress(InvalidInputError):
        if isinstance(task := open_checkpoint(adapter_path).metadata.get(TASK_KEY), str):
            return task
    return _search_card(adapter_path, r"^# Model \d+ of the task `(.+)`$")


def read_card_base_digest(adapter_path: Path) -> str | None:
    """Return the base model's digest that the task of a saved model pins, which its config omits."""
    return _search_card(adapter_path, r'^\| Base model digest \| `"([0-9a-f]{64})"` \|$')


def read_card_base_config(adapter_path: Path) -> BaseConfig | None:
    """Return the base model's config that the task of a saved model pins."""
    text = _search_card(adapter_path, r'^\| Base model config \| `(".*")` \|$')
    with suppress(ValueError, RecursionError):
        if text and isinstance(config := json.loads(json.loads(text)), dict):
            return config
    return None


def _format_front_matter(model: "Model") -> str:
    if (kind := get_model_format(model.spec).kind) == "state_dict":
        return "tags: [fedvault]"
    is_lora = json.loads(model.spec.adapter_config).get("peft_type") == "LORA"
    return f"library_name: {kind}\ntags: [fedvault{', lora' if is_lora else ''}]"


def format_model_card(model: "Model") -> str:
    base_name, base_digest = get_base_name(model.spec)[0], get_base_digest(model.spec)
    manifest = model.manifest
    fields = {
        "Consortium": _quote_text(model.consortium_name),
        "Consortium id": f"`{model.consortium_id}`",
        "Task": f"`{model.task}`",
        "Round": model.round_number,
        "Round closed": "no time on the ledger" if model.closed_at is None else format_time(model.closed_at),
        "Fingerprint": f"`{model.fingerprint}`",
        "Inputs": f"`{manifest.rule}` of {len(manifest.inputs)} updates" if manifest.inputs else "none",
    }
    if (model_format := get_model_format(model.spec)).kind == "peft":
        fields["Base model"] = _quote_text(base_name) if base_name else "unnamed"
        fields["Base model digest"] = _quote_text(base_digest) if base_digest else "not pinned"
    if base_config := get_base_config(model.spec):
        fields["Base model config"] = _quote_text(json.dumps(base_config))
    if model.ancestry.rollbacks:
        fields["Rollbacks"] = ", ".join(
            f"to model {item.restored_round} at ledger index {item.ledger_index}"
            for item in model.ancestry.rollbacks
        )
    warnings = (("**Warning**", warning) for warning in model.warnings)
    rows = "\n".join(f"| {name} | {value} |" for name, value in (*warnings, *fields.items()))
    return _TEMPLATE.format(
        number=model.round_number,
        task=model.task,
        rows=rows,
        front_matter=_format_front_matter(model),
        offline_check=_PAYLOAD_CHECK if model_format.is_payload_saved else _EXPORT_CHECK,
    )
