"""The config that a change of the inspectors or of a task's privacy yields, and who can unmask updates."""

from msgspec.structs import replace
from nacl.bindings import crypto_sign_ed25519_pk_to_curve25519

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.config import Config, Inspector
from fedvault.formats.governance import SetPrivacy
from fedvault.formats.signatures import is_public_key_valid
from fedvault.ledger.proposals.task_changes import select_unfinished_task


def put_inspector(config: Config, inspector: Inspector) -> Config:
    """Add `inspector`, or replace the entry of its name."""
    inspectors = {item.name: item for item in (*config.tasks.inspectors, inspector)}
    return config.replace_tasks(inspectors=tuple(inspectors[name] for name in sorted(inspectors)))


def add_inspector(config: Config, inspector: Inspector) -> Config:
    """A member or an auditor may inspect again after a removal. A neutral's name is never used again."""
    name = inspector.name
    owner = next((item for item in config.organizations if item.name == name), None)
    if name in config.active_inspectors:
        raise InvalidInputError(f"{name!r} is already an inspector")
    if owner and (inspector.is_neutral or isinstance(owner, Inspector)):
        raise InvalidInputError(f"the name {name!r} is already registered")
    if not inspector.is_neutral and (owner is None or owner.state != "active"):
        raise RefusedError(f"{name!r} is neither an active member nor an active auditor", "not_found")
    return put_inspector(config, replace(inspector, state="active", sequence=0))


def remove_inspector(config: Config, name: str) -> Config:
    if name not in config.active_inspectors:
        raise RefusedError(f"{name!r} is not an inspector", "not_found")
    return put_inspector(config, replace(config.active_inspectors[name], state="removed"))


def set_privacy(config: Config, change: SetPrivacy) -> Config:
    config = select_unfinished_task(config, change.task)
    if config.is_masked and change.privacy == "plaintext":
        raise InvalidInputError(
            f"the task {change.task!r} is masked, and never becomes plaintext; create another task with "
            'privacy = "plaintext"'
        )
    fields = {name: getattr(change, name) for name in ("privacy", "initial_bound", "replayer", "delta_bits")}
    rounds = replace(config.rounds, **{name: value for name, value in fields.items() if value is not None})
    return replace(config, rounds=rounds)


def map_reading_inspectors(config: Config) -> dict[str, str]:
    """Return the present and former inspectors that have or can get a `models` key, each with its source.

    The source is a member or an auditor: the inspector's own organization, or one whose decryption key is the
    X25519 form of an inspector's key. Signing keys need no comparison, because they are all distinct.
    """
    owners = {item.decryption_key: item.name for item in config.auditors}
    for member in config.members:
        owners[member.decryption_key] = member.name
        if member.aggregator:
            owners[member.aggregator.decryption_key] = member.name
    sources = {}
    for item in config.tasks.inspectors:
        keys = (item.endpoint.public_key, item.admin_key, item.client_key, item.monitor_key)
        converted = (
            crypto_sign_ed25519_pk_to_curve25519(key) for key in keys if key and is_public_key_valid(key)
        )
        if not item.is_neutral:
            sources[item.name] = item.name
        elif source := next((owners[key] for key in converted if key in owners), None):
            sources[item.name] = source
    return sources
