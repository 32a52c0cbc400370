"""`python -m tests.history run` does everything on one machine; the other commands are its steps."""

import logging
import signal
import sys
import threading
from functools import partial
from pathlib import Path

import click

PATH = click.Path(path_type=Path)
home_option = click.option("--home", type=PATH, required=True)
history_option = click.option("--history", type=PATH, required=True, help="The history's directory.")
task_option = click.option("--task", default="default", help="Each task needs its own history.")
burst_option = click.option(
    "--burst-interval",
    type=click.FloatRange(0, min_open=True),
    help="Submit together with all other members, at multiples of this many seconds.",
)


def check_directory(*histories, clock_skew=0.0):
    from tests.history.payloads import PayloadStore
    from tests.history.promises import check_history
    from tests.history.records import read_history
    from tests.history.report import format_report

    has_violation = False
    for history in histories:
        events = read_history(history)
        violations = check_history(events, PayloadStore(history), clock_skew)
        click.echo(format_report(events, violations))
        has_violation |= any(violations.values())
    sys.exit(has_violation)


@click.group(help=__doc__)
def main():
    pass


@main.command("run")
@click.argument("directory", type=PATH)
@click.option("--seed", default=0, show_default=True)
@click.option("--members", default=7, show_default=True)
@click.option("--seconds", default=120.0, show_default=True, help="The total time with faults.")
@click.option("--phase-seconds", default=120.0, show_default=True, help="The time between two recoveries.")
@click.option("--mean-gap-seconds", default=3.0, show_default=True, help="The mean time between two faults.")
@click.option("--max-fault-seconds", default=12.0, show_default=True)
@click.option("--deadline-seconds", default=4.0, show_default=True, help="The rounds' deadline.")
@click.option("--loss-phase-interval", default=2, show_default=True, help="Phases per forced node loss.")
@click.option("--lying-members", "lying_member_count", default=0, help="Members that lie; the others govern.")
@click.option("--members-aggregate", is_flag=True, help='Set aggregators = "members".')
@click.option("--masked", "is_masked", is_flag=True, help="Mask the rounds, with three inspectors.")
@click.option(
    "--delta-bits", type=int, help="With --masked: 8 or 16. The default depends on the model's size."
)
@click.option("--second-task", "has_second_task", is_flag=True, help="Also load and check another task.")
@click.option("--audit-watch", "has_audit_watch", is_flag=True, help="Also run the continuous audit.")
@click.option("--erasure", "allows_erasure", is_flag=True, help="With lying members: also erase updates.")
@click.option("--update-megabytes", type=click.FloatRange(0.01), help="The size of an update and of a model.")
@click.option(
    "--storage-directory",
    "storage_directories",
    type=PATH,
    multiple=True,
    help="A new directory for the storage nodes' data. Repeat it to use several file systems.",
)
@click.option(
    "--lifecycle",
    "has_lifecycle",
    is_flag=True,
    help="Also finish tasks, replace parties, move servers, fill disks and cause long outages. Needs root.",
)
@click.option("--power-loss", "has_power_loss", is_flag=True, help="Also drop unsynced writes. Needs root.")
@click.option(
    "--disable-fsync",
    "unsynced_roles",
    type=click.Choice(["validator", "storage", "aggregator", "inspector"]),
    multiple=True,
    help="With --power-loss: plant this bug in the servers of a role.",
)
@burst_option
def run_all(directory, seed, members, **options):
    """Run a cluster under load and faults in the new DIRECTORY, and check its history."""
    from tests.history.power_loss import LostWriteError
    from tests.history.run import Scenario, run_scenario
    from tests.support.loop_volumes import find_missing_requirement

    scenario = Scenario(
        seed, members, **{name: value for name, value in options.items() if value is not None}
    )
    if scenario.unsynced_roles and not scenario.has_power_loss:
        raise click.UsageError("--disable-fsync needs --power-loss")
    if scenario.needs_volumes and (reason := find_missing_requirement()):
        raise click.UsageError(reason)
    # The load revokes many inputs, and a warning about each would hide the report.
    logging.getLogger("fedvault.client").setLevel(logging.ERROR)
    try:
        run_scenario(directory.absolute(), scenario, click.echo)
    except LostWriteError as error:
        click.echo(f"power_loss: FAILED, so the run has ended\n  {error}")
        sys.exit(1)
    check_directory(*sorted(directory.glob("history*")))


@main.command("load")
@home_option
@history_option
@task_option
@click.option("--seed", default=0, help="A restarted process needs the same seed.")
@click.option("--until-stdin-closes", is_flag=True, help="End with the parent process.")
@click.option("--false-masks", is_flag=True, help="Lie in masked rounds. `run` sets it for lying members.")
@burst_option
def send_load(home, history, task, seed, until_stdin_closes, false_masks, burst_interval):
    """Send one member's or auditor's traffic until SIGTERM."""
    from tests.history.load import run_load
    from tests.history.lying_trainers import install_false_masks

    if false_masks:
        install_false_masks()
    stop_event = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: threading.Thread(target=stop_event.set).start())
    if until_stdin_closes:
        threading.Thread(target=lambda: (sys.stdin.read(), stop_event.set()), daemon=True).start()
    run_load(home, history, task, seed, stop_event, burst_interval)


@main.command("await-recovery")
@home_option
@history_option
@task_option
def await_recovery(home, history, task):
    """Record whether a new round ends and every blob gets all its shards, while the load still runs."""
    from fedvault import Client
    from tests.history.records import HistoryWriter
    from tests.history.recovery import read_storage_status, wait_for_new_round, wait_for_redundancy

    writer = HistoryWriter(history, "recovery")
    with Client(home, task=task) as client:
        click.echo(writer.record_call("await_progress", {}, lambda: wait_for_new_round(lambda: client), int))
    read_status = partial(read_storage_status, home)
    click.echo(writer.record_call("await_repair", {}, lambda: wait_for_redundancy(read_status), dict))


@main.command("read-back")
@home_option
@history_option
@task_option
def read_everything(home, history, task):
    """Read the ledger and every blob with an auditor's home, after the load has stopped."""
    from tests.history.readback import read_back

    read_back(home, history, task=task)


@main.command("scan")
@home_option
@history_option
@task_option
@click.argument("data_directories", nargs=-1, required=True, type=click.Path(exists=True))
def scan_directories(home, history, task, data_directories):
    """Search the DATA_DIRECTORIES of servers for plaintext."""
    from tests.history.readback import scan_disks

    scan_disks(home, history, data_directories, task)


@main.command("check")
@history_option
@click.option("--clock-skew", default=0.0, help="The largest difference of two machines' clocks, in seconds.")
def check_promises(history, clock_skew):
    """Check the history files below the directory against every promise."""
    check_directory(history, clock_skew=clock_skew)


main()
