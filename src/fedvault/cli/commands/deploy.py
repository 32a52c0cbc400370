"""`fedvault deploy`."""

import click

from fedvault.cli.options import format_examples, json_option
from fedvault.cli.output import print_result

FILE_NAMES = {"systemd": "fedvault.service", "compose": "compose.yaml"}


@click.command(
    epilog=format_examples(
        "deploy systemd > /etc/systemd/system/fedvault.service", "deploy compose > compose.yaml"
    )
)
@click.argument("kind", type=click.Choice(list(FILE_NAMES)))
@json_option
def deploy(kind: str) -> None:
    """Print a systemd unit or a compose file that runs `serve all`."""
    from importlib.resources import files

    text = (files("fedvault.cli") / "templates" / FILE_NAMES[kind]).read_text()
    print_result({"file_name": FILE_NAMES[kind], "text": text}, text.splitlines())
