"""A server's request counts, gateway use and congestion control, if a GetStatus asks for them."""

import inspect
from collections import Counter
from collections.abc import Callable

from msgspec.structs import replace

from fedvault.formats.requests import GetStatus, Status
from fedvault.network.server import Call, Server


def count_requests(server: Server) -> Callable[[Call], object]:
    """Return `server.handler` with a count for each of the types in `server.request_type`."""
    handler, counts = server.handler, Counter[type]()

    async def add_usage(request: GetStatus, reply: object) -> Status:
        status = await reply if inspect.isawaitable(reply) else reply
        assert isinstance(status, Status)
        request_counts = {kind.__name__: count for kind, count in counts.items() if request.reports_usage}
        if (gateway := server.gateway) and gateway.charged_bytes:
            usage = {
                "gateway_stream_count": gateway.stream_count,
                "gateway_bytes_total": gateway.charged_bytes,
            }
            status = replace(status, gauges={**status.gauges, **usage})
        return replace(status, request_counts=request_counts, congestion_control=server.congestion_control)

    def handle_call(call: Call) -> object:
        request = call.request
        if isinstance(request, GetStatus) and (request.reports_usage or request.checks_disk):
            counts[GetStatus] += not request.reports_usage
            return add_usage(request, handler(call))
        counts[type(request)] += 1
        return handler(call)

    return handle_call
