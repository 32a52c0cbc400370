import subprocess
import sys

import click

from fedvault.cli import main

SCRIPT = """
import signal, time
from fedvault.cli import main

class Finalized:
    def __del__(self):
        signal.raise_signal(signal.SIGTERM)

def run_command(arguments):
    try:
        Finalized()
        time.sleep(30)
    except KeyboardInterrupt:
        return 130
    return 0

main.run_command = run_command
main.main()
"""


def test_signal_inside_a_finalizer_still_ends_the_command():
    assert subprocess.run([sys.executable, "-c", SCRIPT]).returncode == 130


IMPORT_SCRIPT = """
import abc, os, signal, time
from fedvault.cli import main

register = abc.ABCMeta.register

def register_with_signal(base, subclass):
    if subclass.__name__ == "_memoryviewslice":
        abc.ABCMeta.register = register
        os.kill(os.getpid(), signal.SIGTERM)
        time.sleep(0.1)
    return register(base, subclass)

@main.root.command()
def generate():
    abc.ABCMeta.register = register_with_signal
    from fedvault.local_cluster.synthetic import load_layout
    load_layout(None)

main.root.get_command = lambda context, name: generate
main.sys.argv[1:] = ["generate"]
main.main()
"""


def test_signal_during_the_import_of_numpy_random_still_ends_the_command():
    assert subprocess.run([sys.executable, "-c", IMPORT_SCRIPT]).returncode == 130


def test_interrupt_that_another_exception_wraps_is_reported_as_an_interrupt(monkeypatch, capsys):
    class Descriptor:
        def __set_name__(self, owner, name):
            raise KeyboardInterrupt

    def define_class():
        type("Owner", (), {"field": Descriptor()})

    command = click.Command("define", callback=define_class)
    monkeypatch.setattr(main.root, "get_command", lambda context, name: command)
    assert main.run_command(["define"]) == 130
    assert capsys.readouterr().err.strip() == "Error: interrupted"
