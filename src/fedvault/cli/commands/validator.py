"""`fedvault validator`."""

from pathlib import Path

import click

from fedvault.cli.options import DIRECTORY, format_examples, home_option, offline_options
from fedvault.cli.output import print_result
from fedvault.errors import InvalidInputError


@click.group()
def validator() -> None:
    """Maintain a stopped validator."""


@validator.command(
    "init",
    epilog=format_examples("validator init --home ~/north --data-directory /var/lib/fedvault/validator"),
)
@home_option
@click.option("--data-directory", type=DIRECTORY, required=True, help="That of the new validator.")
@offline_options
def create_first_log(home: Path, data_directory: Path) -> None:
    """Create the first vote log of a validator that joins.

    This works once for each key. `serve validator` does it too, if it can write the home.
    """
    from fedvault.home.directory import Home
    from fedvault.home.unused_validator_key import UNUSED_KEY_FILE_NAME
    from fedvault.services.validator.first_log import initialize_validator

    own_home = Home(home)
    if not initialize_validator(own_home, data_directory, own_home.genesis.consortium_id):
        raise InvalidInputError(
            f"{home} has no {UNUSED_KEY_FILE_NAME} for its validator key, so that key may have voted. Start "
            "the validator: it gets a vote log from a quorum of the others"
        )
    print_result({"data_directory": str(data_directory)}, f"{data_directory} has the validator's vote log")


@validator.command(
    "recover", epilog=format_examples("validator recover --data-directory /var/lib/fedvault/validator")
)
@click.option(
    "--data-directory",
    type=click.Path(path_type=Path, exists=True, file_okay=False),
    required=True,
    help="That of a validator that takes part, with or without its vote log.",
)
@click.option("--absent", multiple=True, metavar="MEMBER", help="A validator that cannot start. Repeatable.")
@offline_options
def recover_validator(data_directory: Path, absent: tuple[str, ...]) -> None:
    """Resume after more than f validators lost their vote logs.

    Run it for every validator that takes part, so that the current round of each masked task ends without a
    model. At its next start, one without a vote log waits for every other validator, takes the longest
    committed chain, and creates a new log. A smaller loss needs no command. A block that only --absent or
    lying validators still have is lost.
    """
    from fedvault.ledger.config_rules import check_name
    from fedvault.services.validator.data_directory import write_recovery_request

    for name in absent:
        check_name(name, "--absent")
    write_recovery_request(data_directory, absent)
    print_result({"absent": sorted(absent)}, "The validator will recover at its next start")
