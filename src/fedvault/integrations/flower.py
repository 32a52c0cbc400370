"""Runs an existing Flower client as a member of a consortium, without a Flower server."""

import logging
import os
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import closing
from functools import partial
from typing import Any

from flwr.app import DEFAULT_TTL, Array, ArrayRecord, ConfigRecord, Context, Message, Metadata, RecordDict
from flwr.clientapp import ClientApp
from flwr.common import Code, FitIns, ndarrays_to_parameters, parameters_to_ndarrays
from flwr.compat.common.recorddict_compat import fitins_to_recorddict, recorddict_to_fitres

from fedvault.adapters.names import normalize_name, normalize_names
from fedvault.adapters.payload import PayloadLayout
from fedvault.adapters.reader import build_payload
from fedvault.client.results import Model
from fedvault.errors import FedvaultError, InvalidInputError
from fedvault.formats.spec import AdapterSpec
from fedvault.integrations.participant import Participant
from fedvault.integrations.updates import Tensors, check_dependence, is_nearest_to_parent
from fedvault.runtime.arguments import check_arguments

_RUN_ID = 1
_SERVER_NODE_ID = 1
_CLIENT_NODE_ID = 2

_logger = logging.getLogger(__name__)


def _send_train_message(app: Any, context: Any, content: Any, round_number: int) -> Any:
    # Without explicit metadata, Message reads the identity of a running Flower task.
    metadata = Metadata(
        run_id=_RUN_ID,
        message_id=f"round-{round_number}",
        src_node_id=_SERVER_NODE_ID,
        dst_node_id=_CLIENT_NODE_ID,
        reply_to_message_id="",
        group_id=str(round_number),
        created_at=time.time(),
        ttl=DEFAULT_TTL,
        message_type="train",
    )
    reply = app(Message(content=content, metadata=metadata), context)
    if reply.has_error():
        raise InvalidInputError(f"the Flower client replied with an error: {reply.error.reason}")
    return reply.content


def _call_fit(
    send: Callable[[Any], Any], tensors: Mapping[str, Any], config: dict[str, Any]
) -> dict[str, Any]:
    """Train through NumPyClient.fit or Client.fit, which identify tensors by position."""
    instruction = FitIns(ndarrays_to_parameters(list(tensors.values())), config)
    result = recorddict_to_fitres(send(fitins_to_recorddict(instruction, keep_input=False)), keep_input=False)
    if result.status.code != Code.OK:
        raise InvalidInputError(f"the Flower client's fit failed: {result.status.message}")
    arrays = parameters_to_ndarrays(result.parameters)
    if len(arrays) != len(tensors):
        raise InvalidInputError(f"fit returned {len(arrays)} arrays, expected {len(tensors)}")
    _logger.info("fit metrics: %s", result.metrics)
    return dict(zip(tensors, arrays, strict=True))


def _call_train(
    send: Callable[[Any], Any], tensors: Mapping[str, Any], config: dict[str, Any]
) -> dict[str, Any]:
    """Train through an @app.train() function, with the record keys of Flower's built-in strategies."""
    arrays = ArrayRecord({name: Array(values) for name, values in tensors.items()})
    content = send(RecordDict({"arrays": arrays, "config": ConfigRecord(config)}))
    records = list(content.array_records.values())
    if len(records) != 1:
        raise InvalidInputError(f"the train function returned {len(records)} ArrayRecords, expected 1")
    _logger.info("train metrics: %s", dict(content.metric_records))
    names: Sequence[str] = list(records[0])
    # ArrayRecord(list_of_arrays) uses the indexes as keys.
    if names == [str(index) for index in range(len(tensors))]:
        names = list(tensors)
    return dict(zip(names, records[0].to_numpy_ndarrays(), strict=True))


def _check_tensor_names(tensor_names: Sequence[str], spec: AdapterSpec) -> None:
    different_names = normalize_names(tensor_names).keys() ^ {tensor.name for tensor in spec.tensors}
    if different_names:
        raise InvalidInputError(
            f"tensor_names differs from the spec's {len(spec.tensors)} tensors in {min(different_names)}; "
            "expected list(get_peft_model_state_dict(model))"
        )


def _needs_dependence_check(
    participant: Participant, parent: Model, update: Tensors, previous_update: Tensors | None
) -> bool:
    """Return whether `update` may have started from other weights than `parent`."""
    try:
        earlier_weights = [previous_update] if previous_update else participant.read_earlier_weights(parent)
    except FedvaultError as error:
        _logger.warning("cannot read the weights of earlier rounds: %s", error)
        return True
    return not is_nearest_to_parent(update, parent.tensors, earlier_weights)


@check_arguments
def run_flower_client(
    flower_client: Any,
    home: str | os.PathLike[str],
    *,
    tensor_names: Sequence[str],
    last_round: int | None = None,
    fit_config: Callable[[int], Mapping[str, Any]] = lambda round_number: {},
    run_config: Mapping[str, Any] | None = None,
    node_config: Mapping[str, Any] | None = None,
    timeout: float | None = None,
) -> Model:
    """Train `flower_client` in each round up to `last_round`, or forever, and return the last global model.

    `flower_client` is a NumPyClient, a Client or a ClientApp. `tensor_names` names the arrays that it
    exchanges, in its order: many LoRA tensors have equal shapes, so the order cannot be inferred.
    `fit_config` is a strategy's on_fit_config_fn; `run_config` and `node_config` fill the Context.
    `timeout` bounds each wait for the consortium, in seconds.
    """
    app = flower_client
    if not isinstance(app, ClientApp):
        app = ClientApp(client_fn=lambda context: flower_client.to_client())
    # ClientApp has no public way to tell whether it wraps a client_fn.
    call_client = _call_train if app._call is None else _call_fit
    context = Context(_RUN_ID, _CLIENT_NODE_ID, dict(node_config or {}), RecordDict(), dict(run_config or {}))
    with closing(Participant(home, timeout=timeout)) as participant:
        _check_tensor_names(tensor_names, participant.spec)

        def train(round_number: int, parameters: Tensors) -> Tensors:
            tensors = call_client(
                partial(_send_train_message, app, context, round_number=round_number),
                {name: parameters[normalize_name(name)] for name in tensor_names},
                {"server-round": round_number, **fit_config(round_number)},
            )
            return PayloadLayout(participant.spec).get_tensors(build_payload(tensors, participant.spec))

        model, previous_update, is_client_checked = participant.join(), None, False
        while last_round is None or model.next_round <= last_round:
            update = train(model.next_round, model.tensors)
            if not is_client_checked and _needs_dependence_check(participant, model, update, previous_update):
                _logger.info(
                    "round %d: training again to check that the client loads the model", model.next_round
                )
                check_dependence(partial(train, model.next_round), model.tensors, update)
                is_client_checked = True
            model, previous_update = participant.complete_round(model.next_round, update), update
        return model
