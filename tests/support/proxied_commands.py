"""A trainer's commands, whose connections pass a ResettingRelay."""

import asyncio
import math
import os
import sys

from safetensors.numpy import save_file

from tests.cluster.harness import TIMEOUT
from tests.support.resetting_relay import ResettingRelay

MEMBER = "member-00"


def count_proxy_bytes(cluster, *arguments, reset_bytes, kill_bytes=math.inf, byte_rate=math.inf):
    """Run the command until it succeeds, or until `kill_bytes` have passed. Return the bytes and resets."""

    async def run_command():
        async with ResettingRelay(reset_bytes, byte_rate) as relay, asyncio.timeout(TIMEOUT):
            process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-m", "fedvault", *map(str, arguments), "--home", cluster.get_home(MEMBER)),
                env=os.environ
                | {"FEDVAULT_PROXY": f"http://{await relay.listen()}", "no_proxy": "", "NO_PROXY": ""},
            )
            try:
                while process.returncode is None and relay.byte_counts.total() < kill_bytes:
                    await asyncio.sleep(0.01)
                assert process.returncode == (0 if kill_bytes == math.inf else None)
            finally:
                if process.returncode is None:
                    process.kill()
                await process.wait()
            return relay.byte_counts.total(), relay.reset_count

    return asyncio.run(run_command())


def write_update(cluster, directory):
    """Write MEMBER's update of round 1, and return the length of its payload."""
    parent = cluster.get_client(MEMBER).get_model()
    parent.save(directory)
    save_file(cluster.create_update(MEMBER, 1, parent), directory / "adapter_model.safetensors")
    return len(parent.payload)
