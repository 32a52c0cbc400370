"""Where an inspector is reached: at its current address and key. Only its approvals need the pinned key."""

from fedvault.formats.config import Config, Endpoint


def get_inspector_endpoint(config: Config, round_config: Config, name: str) -> Endpoint:
    """Return the endpoint in the current `config`, or that of `round_config` for a removed inspector."""
    return config.active_inspectors.get(name, round_config.active_inspectors[name]).endpoint
