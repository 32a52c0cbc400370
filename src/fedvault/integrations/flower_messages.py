"""Calls a Flower ClientApp with the messages of a Flower server, through Flower's public types only."""

import logging
import time
from collections.abc import Mapping
from typing import Any

from flwr.app import DEFAULT_TTL, Array, ArrayRecord, ConfigRecord, Context, Message, Metadata, RecordDict
from flwr.clientapp import ClientApp

from fedvault.errors import InvalidInputError

DEFAULT_ACTION = "default"
_RUN_ID = 1
_SERVER_NODE_ID = 1
_CLIENT_NODE_ID = 2
_SECURE_AGGREGATION_KEY = "secaggplus_configs"

_logger = logging.getLogger(__name__)


def _has_client_function(app: Any) -> bool:
    """A ClientApp with a client_fn refuses to create a decorator. An unused decorator has no effect."""
    try:
        app.query()
    except ValueError:
        return True
    return False


class FlowerNode:
    """A NumPyClient, Client or ClientApp with its Context. Tensors are passed in the client's order.

    `actions` has the action's name for the message types `train` and `evaluate`.
    """

    def __init__(
        self, flower_client: Any, node_config: Mapping[str, Any], actions: Mapping[str, str]
    ) -> None:
        self._app = flower_client
        if not isinstance(flower_client, ClientApp):
            self._app = ClientApp(client_fn=lambda context: flower_client.to_client())
        self._is_legacy = _has_client_function(self._app)
        self._actions = actions
        for message_type, action in actions.items():
            if not action.isidentifier() or (self._is_legacy and action != DEFAULT_ACTION):
                raise InvalidInputError(
                    f"{message_type}_action is {action!r}, expected the name in a ClientApp's "
                    f"@app.{message_type}(name)"
                )
        self._node_config, self._state = dict(node_config), RecordDict()
        self.run_config: Mapping[str, Any] = {}

    def clear_state(self) -> None:
        self._state = RecordDict()

    def train(self, tensors: Mapping[str, Any], config: Mapping[str, Any]) -> dict[str, Any]:
        content = self._send_message("train", "fit", tensors, config)
        records = list(content.array_records.values())
        if len(records) != 1:
            raise InvalidInputError(f"the train function returned {len(records)} ArrayRecords, expected 1")
        _logger.info("train metrics: %s", dict(content.get("fitres.metrics", content.metric_records)))
        # A reply without arrays has a placeholder without data.
        arrays = {name: array for name, array in records[0].items() if array.data}
        if list(arrays) != [str(index) for index in range(len(arrays))]:
            return {name: array.numpy() for name, array in arrays.items()}
        if len(arrays) != len(tensors):
            raise InvalidInputError(f"the client returned {len(arrays)} arrays, expected {len(tensors)}")
        return {name: array.numpy() for name, array in zip(tensors, arrays.values(), strict=True)}

    def evaluate(self, tensors: Mapping[str, Any], config: Mapping[str, Any]) -> tuple[dict[str, Any], Any]:
        """Return the results and the example count."""
        content = self._send_message("evaluate", "evaluate", tensors, config)
        records = [content.get("evaluateres.metrics", {}), *content.metric_records.values()]
        results = {name: value for record in records for name, value in record.items()}
        count_key = "num_examples" if self._is_legacy else "num-examples"
        if count_key not in results:
            raise InvalidInputError(f"the evaluate function returned {list(results)}, expected {count_key!r}")
        return results, results[count_key]

    def _send_message(
        self, message_type: str, method: str, tensors: Mapping[str, Any], config: Mapping[str, Any]
    ) -> Any:
        """The record keys are those of Flower's built-in strategies, or those of a legacy `method`."""
        keys = (f"{method}ins.parameters", f"{method}ins.config") if self._is_legacy else ("arrays", "config")
        arrays = ArrayRecord({name: Array(values) for name, values in tensors.items()})
        content = RecordDict(dict(zip(keys, (arrays, ConfigRecord(dict(config))), strict=True)))
        action = self._actions[message_type]
        # Without explicit metadata, Message reads the identity of a running Flower task.
        metadata = Metadata(
            run_id=_RUN_ID,
            message_id=f"{message_type}-{config['server-round']}",
            src_node_id=_SERVER_NODE_ID,
            dst_node_id=_CLIENT_NODE_ID,
            reply_to_message_id="",
            group_id=str(config["server-round"]),
            created_at=time.time(),
            ttl=DEFAULT_TTL,
            message_type=message_type if action == DEFAULT_ACTION else f"{message_type}.{action}",
        )
        context = Context(_RUN_ID, _CLIENT_NODE_ID, self._node_config, self._state, dict(self.run_config))
        try:
            reply = self._app(Message(content=content, metadata=metadata), context)
        except KeyError as error:
            if error.args != (_SECURE_AGGREGATION_KEY,):
                raise
            raise InvalidInputError(
                "the ClientApp has a secure aggregation mod, which needs a Flower server. Remove it: a "
                "masked task hides each update without it, whereas a plaintext task's aggregators read them"
            ) from error
        except ValueError as error:
            if error.args != (f"No {message_type} function registered with name '{action}'",):
                raise
            raise InvalidInputError(
                f"the ClientApp has no {message_type} function for the action {action!r}. Pass the name in "
                f"its @app.{message_type}(name) as {message_type}_action"
            ) from error
        self._state = context.state
        if reply.has_error():
            raise InvalidInputError(f"the Flower client replied with an error: {reply.error.reason}")
        if (status := reply.content.get(f"{method}res.status")) and status["code"]:
            raise InvalidInputError(f"the Flower client's {method} failed: {status['message']}")
        return reply.content
