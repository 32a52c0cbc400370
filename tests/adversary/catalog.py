"""The message types that one member can send, derived from the unions that the servers decode."""

from typing import get_args

from fedvault.consensus.messages import Message
from fedvault.formats.aggregator_requests import AggregatorRequest
from fedvault.formats.inspector_requests import InspectorRequest
from fedvault.formats.records import Record
from fedvault.formats.requests import GetStatus
from fedvault.formats.storage_requests import StorageRequest
from fedvault.services.validator.service import ClientRequest

# A record travels in a SubmitRecord, and a consensus message in an Envelope.
UNIONS_BY_CHANNEL = {
    "record": Record,
    "validator": ClientRequest | GetStatus,
    "consensus": Message,
    "storage": StorageRequest,
    "aggregator": AggregatorRequest,
    "inspector": InspectorRequest,
}
# By label, such as "record.EditRecord": (channel, type).
MESSAGE_TYPES = {
    f"{channel}.{message_type.__name__}": (channel, message_type)
    for channel, union in UNIONS_BY_CHANNEL.items()
    for message_type in get_args(union)
}
