"""The values from which training starts under the plan's momentum. An update's grid can be around them."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from fedvault.adapters.payload_elements import locate_statistics
from fedvault.client.queries.ledger_reads import get_round_state
from fedvault.client.session import Session
from fedvault.client.submitting.parents import view_elements
from fedvault.errors import IntegrityError, RefusedError, UnavailableError
from fedvault.formats.plans import parse_plan
from fedvault.formats.state import ModelReference

if TYPE_CHECKING:
    from fedvault.client.submitting.masked_updates import PinnedRound
    from fedvault.masking.sender import ElementReader


@dataclass(frozen=True, slots=True)
class _StartElements:
    """`parent + momentum * (parent - previous)`, except in the running `statistics`."""

    parent: "ElementReader"
    previous: "ElementReader"
    momentum: float
    statistics: Sequence[range]

    def __len__(self) -> int:
        return len(self.parent)

    def __getitem__(self, elements: slice, /) -> NDArray[np.float32]:
        parent, start = self.parent[elements], elements.indices(len(self))[0]
        with np.errstate(all="ignore"):
            values: NDArray[np.float32] = np.float32(self.momentum) * (parent - self.previous[elements])
            for item in self.statistics:
                values[max(item.start - start, 0) : max(item.stop - start, 0)] = 0
            values += parent
        return values


async def _read_previous_model(session: Session, model: ModelReference) -> memoryview | None:
    """Return the parent of `model`, or None if the member may not read it, and so has added no momentum."""
    from fedvault.client.submitting.model_replays import read_earlier_model

    previous = (await get_round_state(session.ledger, session.ledger.head, model.round_number)).parent
    assert previous is not None
    try:
        return await read_earlier_model(session, previous.round_number, retries=False)
    except RefusedError:
        return None
    except (IntegrityError, UnavailableError) as error:
        # The noise depends on that model. An update that was masked without it could lack its noise, and
        # a retry that can read the model would produce other bytes.
        raise UnavailableError(
            f"cannot read model {previous.round_number}, which the noise of a masked update needs under the "
            f"plan's momentum: {error}"
        ) from error


async def read_start_elements(
    session: Session, pinned: "PinnedRound", parent: "ElementReader"
) -> "ElementReader | None":
    """Return None if training starts from `parent`, the elements of the round's parent."""
    model, momentum = pinned.state.parent, parse_plan(pinned.config.task.plan).momentum
    if not (momentum and model and model.round_number):
        return None
    if (payloads := session.previous_models).keys() != {model}:
        session.previous_models = payloads = {model: await _read_previous_model(session, model)}
    if (payload := payloads[model]) is None:
        return None
    spec = session.definition.spec
    return _StartElements(parent, view_elements(spec, payload, "float32"), momentum, locate_statistics(spec))
