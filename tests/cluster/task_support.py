"""A further task for a cluster of four members."""

from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import ADAPTERS, TIMEOUT

OTHER_MODEL = ADAPTERS / "t5_patterns" / "reference"
MASKABLE_MODEL = ADAPTERS / "distilgpt2_f16" / "reference"
PARTICIPANTS, OUTSIDER = ["member-00", "member-01", "member-02"], "member-03"
PARTICIPANT_OPTIONS = [option for name in PARTICIPANTS for option in ("--participant", name)]


def create_task(cluster, name, *options, model=OTHER_MODEL):
    """If the members aggregate, PARTICIPANTS tolerate no failed aggregator, which is a risk."""
    risk_options = ["--accept-risks"] if cluster.genesis.config.members_aggregate else []
    execute_proposal(cluster, "--create-task", name, "--model", model, *risk_options, *options)
    return cluster.get_client(task=name).get_model(timeout=TIMEOUT)
