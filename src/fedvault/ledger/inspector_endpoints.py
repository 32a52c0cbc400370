"""Where an inspector is reached. A round pins its name, whereas a new address or key applies at once."""

from fedvault.formats.config import Config, Endpoint


def get_inspector_endpoint(config: Config, round_config: Config, name: str) -> Endpoint:
    """Return the endpoint in the current `config`, or that of `round_config` for a removed inspector."""
    return config.active_inspectors.get(name, round_config.active_inspectors[name]).endpoint
