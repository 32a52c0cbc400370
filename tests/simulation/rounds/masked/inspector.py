"""A simulated inspector, with the production check of the norm and choice of the released seeds."""

from fedvault.errors import InvalidInputError, RefusedError
from fedvault.formats.encoding import Tag
from fedvault.formats.inspector_requests import InspectUpdate
from fedvault.masking.seeds import list_released_seeds, select_seeds
from tests.support.consortium import get_key
from tests.support.masked_arithmetic import inspect_update


class Inspector:
    """`kind` is one of INSPECTOR_KINDS, or None. A selective one releases only to the first committee."""

    def __init__(self, simulation, name, kind):
        self._simulation, self._kind, self._seeds = simulation, kind, {}
        self.key = get_key(name, "inspector")

    def _approve_update(self, statement, seeds, is_standby):
        simulation = self._simulation
        if self._kind == "refusing":
            raise InvalidInputError("the inspector censors")
        if self._kind != "approving" and not is_standby:
            parameters = simulation.checker.parameters[statement.round_number]
            inspect_update(parameters, statement.member, statement.fingerprint, statement.masking, seeds)
        if self._kind != "lost_disk":
            self._seeds[statement.fingerprint] = seeds
        if is_standby:
            return None
        return self.key.sign(Tag.INSPECTION, simulation.genesis.consortium_id, statement.inspection_claim)

    async def _release_seeds(self, peer_key, number):
        simulation, checker = self._simulation, self._simulation.checker
        await simulation.commits.wait_until(lambda: number in checker.decisions, None)
        peer = simulation.genesis.config.identities[peer_key].organization
        is_withheld = self._kind == "selective" and peer not in simulation.partitions[0].organizations
        if is_withheld or simulation.ledger.head.state.round.number != number:
            raise RefusedError(f"the inspector releases no seed of round {number}")
        statements = [checker.statements[number, item.member] for item in checker.decisions[number].inputs]
        indexes = list_released_seeds(
            checker.parameters[number], {item.member: item.masking for item in statements}
        )
        parts = {
            item.member: select_seeds(self._seeds[item.fingerprint], indexes[item.member])
            for item in statements
            if item.fingerprint in self._seeds
        }
        return {name: part[::-1] for name, part in parts.items()} if self._kind == "false_seeds" else parts

    def handle_request(self, peer_key, request):
        if isinstance(request, InspectUpdate):
            return self._approve_update(request.signed.statement, request.seeds, request.is_standby)
        return self._release_seeds(peer_key, request.round_number)
