"""Faults that monitoring must report, or see through."""

from msgspec.structs import replace

from fedvault.errors import UnavailableError
from fedvault.formats.audits import Audit, AuditRecord
from fedvault.formats.encoding import Tag
from fedvault.ledger.storage import health
from fedvault.network.server import Server
from fedvault.services.validator.reachability import ReachabilityProber
from tests.support.faulty_servers import record_fault, wrap_method


def hide_failures():
    """A validator that reaches every server, and finds no missing shard."""

    @wrap_method(ReachabilityProber, "list_unreachable_servers")
    async def list_no_server(original, *arguments):
        record_fault()
        return []

    @wrap_method(health, "scan_blobs")
    def count_no_failure(original, *arguments):
        return replace(original(*arguments), degraded_count=0, unreadable_count=0)


def refuse_other_members(member):
    """A server behind a firewall that admits only `member`, and the auditor with whose key tests start it."""

    @wrap_method(Server, "admit_connection")
    def admit_own_connection(original, server, connection):
        original(server, connection)
        if server.find_identity(connection.peer_key).organization not in (member, "auditor-0"):
            record_fault()
            connection.close(UnavailableError("the firewall drops the connection"))


def sign_audit(consortium_id, key, round_number, result, detail="", auditor="auditor-0"):
    """Return the record of `auditor`, whose client key is `key`, without a replay."""
    audit = Audit(round_number, auditor, result, detail)
    return AuditRecord(audit, key.sign(Tag.AUDIT, consortium_id, audit))
