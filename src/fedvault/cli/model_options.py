"""The --model and --layout options, which give model 0."""

from pathlib import Path
from typing import TYPE_CHECKING

import click

from fedvault.cli.options import INPUT_FILE, PATH, F

if TYPE_CHECKING:
    from fedvault.formats.spec import AdapterSpec


def model_options(function: F) -> F:
    function = click.option("--layout", type=INPUT_FILE, help="Generate model 0 from a layout file.")(
        function
    )
    return click.option("--model", type=PATH, metavar="ADAPTER_DIR", help="Model 0: a PEFT adapter.")(
        function
    )


def load_initial_model(model: Path | None, layout: Path | None) -> "tuple[AdapterSpec, memoryview]":
    """Return the adapter spec and model 0's payload."""
    from fedvault.adapters.reader import create_spec
    from fedvault.local_cluster.synthetic import load_layout

    if (model is None) == (layout is None):
        raise click.UsageError("expected exactly one of --model and --layout")
    return load_layout(layout) if model is None else create_spec(model)
