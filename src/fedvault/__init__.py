"""Certified, encrypted and auditable federated fine-tuning."""

from typing import TYPE_CHECKING

from fedvault.errors import FedvaultError, IntegrityError, InvalidInputError, RefusedError, UnavailableError

if TYPE_CHECKING:
    from fedvault.client.api import Client

__all__ = [
    "Client",
    "FedvaultError",
    "IntegrityError",
    "InvalidInputError",
    "RefusedError",
    "UnavailableError",
]


def __getattr__(name: str) -> object:
    # Client imports numpy, which validators, storage nodes and `--help` must not load.
    if name == "Client":
        from fedvault.client.api import Client

        return Client
    raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
