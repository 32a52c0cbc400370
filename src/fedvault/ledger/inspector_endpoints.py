"""Where an inspector is reached. A round pins its key, whereas a new address applies at once."""

from fedvault.formats.config import Config, Endpoint
from fedvault.ledger.heads import ChainHead


def get_pinned_endpoint(config: Config, round_config: Config, name: str) -> Endpoint:
    """Return the key that `round_config` pins, at the inspector's address in the current `config`."""
    pinned, current = round_config.active_inspectors[name].endpoint, config.active_inspectors.get(name)
    return Endpoint(address=current.endpoint.address, public_key=pinned.public_key) if current else pinned


def find_serving_endpoint(head: ChainHead, name: str) -> Endpoint | None:
    """Return where an inspector listens. It keeps a replaced key until a masked round pins the new one."""
    if (current := head.config.active_inspectors.get(name)) is None:
        return None
    tasks = sorted(
        (item.task for item in head.state.masked_rounds),
        key=lambda task: head.state.current_rounds[task].open_height,
    )
    if tasks and name in head.round_configs[tasks[-1]].active_inspectors:
        return get_pinned_endpoint(head.config, head.round_configs[tasks[-1]], name)
    return current.endpoint
