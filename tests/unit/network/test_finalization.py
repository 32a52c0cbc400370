import subprocess
import sys

# The collector clears objects in the order of their creation, so it reaches the context's buffers while the
# later cycle still references the context.
SCRIPT = """
import gc
from fedvault.formats.signatures import SigningKey
from fedvault.network.tls import TlsContext

gc.disable()
context = TlsContext(SigningKey(bytes(32)), is_server=False, versions=[b"test"])
cycle = [context, context.input_pointer, context.output_pointer]
cycle.append(cycle)
del context, cycle
gc.collect()
"""


def test_context_in_a_reference_cycle_is_collected_without_a_crash():
    result = subprocess.run([sys.executable, "-c", SCRIPT], capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (0, "")
