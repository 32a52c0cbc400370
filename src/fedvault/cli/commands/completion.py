"""`fedvault completion`."""

import click


@click.command(epilog='\b\nExample, for ~/.bashrc:\n  eval "$(fedvault completion bash)"')
@click.argument("shell", type=click.Choice(["bash", "zsh", "fish"]))
@click.pass_context
def completion(context: click.Context, shell: str) -> None:
    """Print the script that enables tab completion in SHELL."""
    from click.shell_completion import shell_complete

    shell_complete(context.find_root().command, {}, "fedvault", "_FEDVAULT_COMPLETE", f"{shell}_source")
