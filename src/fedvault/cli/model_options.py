"""The --model and --layout options, which give model 0, and --base-model."""

import os
from pathlib import Path
from typing import TYPE_CHECKING

import click

from fedvault.cli.options import INPUT_FILE, PATH, F
from fedvault.cli.output import print_progress
from fedvault.errors import InvalidInputError

if TYPE_CHECKING:
    from fedvault.adapters.payload import PayloadBytes
    from fedvault.formats.spec import AdapterSpec

base_model_option = click.option(
    "--base-model",
    metavar="DIR_OR_NAME",
    help="The checkpoint whose digest and config the spec pins. Default: the one that model 0 names.",
)


def model_options(function: F) -> F:
    function = click.option("--layout", type=INPUT_FILE, help="Generate model 0 from a layout file.")(
        function
    )
    return click.option(
        "--model",
        type=PATH,
        metavar="PATH",
        help="Model 0: a PEFT adapter, a Transformers checkpoint or a safetensors file.",
    )(function)


def load_initial_model(
    model: Path | None, layout: Path | None, max_element_count: int | None = None
) -> "tuple[AdapterSpec, PayloadBytes]":
    """Return the adapter spec and model 0's payload."""
    from fedvault.adapters.reader import open_initial_model
    from fedvault.formats.spec import MAX_MODEL_ELEMENTS
    from fedvault.local_cluster.synthetic import load_layout

    if (model is None) == (layout is None):
        raise click.UsageError("expected exactly one of --model and --layout")
    if model is not None:
        return open_initial_model(model, max_element_count or MAX_MODEL_ELEMENTS)
    return load_layout(layout, max_element_count=max_element_count or MAX_MODEL_ELEMENTS)


def load_pinned_model(
    model: Path | None, layout: Path | None, base_model: str | None, max_element_count: int | None = None
) -> "tuple[AdapterSpec, PayloadBytes]":
    """Like load_initial_model, but the spec pins the base model if its checkpoint is on this machine.

    Otherwise a saved model keeps the pin of its task, which only `base_model` can change.
    """
    from fedvault.adapters import base_model as checkpoints
    from fedvault.adapters.base_config import read_base_config
    from fedvault.client.model_card import read_card_base_config, read_card_base_digest
    from fedvault.formats.model_formats import get_model_format

    spec, payload = load_initial_model(model, layout, max_element_count)
    if get_model_format(spec).kind != "peft":
        if base_model is not None:
            raise InvalidInputError(f"--base-model is for a PEFT adapter, but {model} is a whole model")
        return spec, payload
    name, revision = checkpoints.get_base_name(spec)
    if name and (name.startswith(("/", ".", "~")) or os.path.isdir(name)):
        print_progress(
            f"warning: model 0 names the local path {name!r} as its base, so AutoPeftModel cannot load a "
            "global model elsewhere. If it has a hub name, set base_model_name_or_path in "
            "adapter_config.json to that name, and pass the path as --base-model"
        )
    directory = checkpoints.find_checkpoint(name if base_model is None else base_model, revision)
    card_digest = read_card_base_digest(model) if model and base_model is None else None
    card_config = read_card_base_config(model) if model and card_digest else None
    if directory:
        digest = checkpoints.compute_base_digest(directory)
        if card_digest not in (None, digest):
            raise InvalidInputError(
                f"the checkpoint in {directory} has the digest {digest}, but the model card in {model} names "
                f"{card_digest}. Pass the directory of the checkpoint to pin as --base-model"
            )
        return checkpoints.replace_base_digest(
            spec, digest, card_config or read_base_config(directory)
        ), payload
    if base_model is not None:
        raise InvalidInputError(f"--base-model: {checkpoints.describe_missing_checkpoint(base_model)}")
    if card_digest:
        return checkpoints.replace_base_digest(spec, card_digest, card_config), payload
    if model:
        print_progress(
            f"warning: {checkpoints.describe_missing_checkpoint(name)}. This command neither pins nor "
            "checks the base model's digest, and a trainer that cannot identify that model is refused. Pass "
            "its directory as --base-model"
        )
    return spec, payload
