"""The check of each gateway by itself. A client that has several hides the failure of one."""

from collections.abc import Iterator

from fedvault.audit.record_descriptions import quote_text
from fedvault.client.session import Session
from fedvault.doctor.host_checks import HostWarning
from fedvault.formats.config import Config
from fedvault.formats.thresholds import compute_fault_limit
from fedvault.monitor.conditions import Condition, Finding
from fedvault.network.tunnels import Gateways
from fedvault.remote.status_probes import list_servers, probe_servers
from fedvault.runtime.tasks import gather_all


def check_gateway_access(session: Session) -> Iterator[Finding]:
    """Yield an error if every gateway has refused the home's key. No server can then confirm the cause."""
    if session.gateways and (refusals := session.gateways.get_refusals()):
        claims = "; ".join(f"{address} claims {quote_text(text)}" for address, text in refusals.items())
        fix = "Ask another member for `fedvault governance status`, or name another gateway"
        yield Condition.ACCESS_REFUSED.create_finding(None, f"every gateway refuses this home: {claims}", fix)


async def check_gateways(session: Session, config: Config, timeout: float) -> list[HostWarning]:
    """Return a warning for each gateway through which none of f + 1 validators answers."""
    if (own_gateways := session.gateways) is None:
        return []
    validators = [server for server in list_servers(config) if server.role == "validator"]
    del validators[compute_fault_limit(len(validators)) + 1 :]

    async def check_gateway(address: str) -> HostWarning | None:
        gateways = Gateways([address], own_gateways.create_pool)
        pool = own_gateways.create_pool(gateways=gateways)
        try:
            probes = await probe_servers(pool, validators, timeout)
        finally:
            await pool.close()
            await gateways.close()
        if any(probe.state != "down" for probe in probes):
            return None
        return HostWarning(
            f"no validator answers through the gateway {address}: {probes[0].error}",
            "Allow that address in your firewall and proxy, or name another member's in FEDVAULT_GATEWAY",
        )

    return list(filter(None, await gather_all(map(check_gateway, own_gateways.addresses))))
