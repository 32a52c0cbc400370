"""A further task for a cluster of four members."""

from tests.cluster.governance_support import execute_proposal, list_privacy_options
from tests.cluster.harness import ADAPTERS, TIMEOUT

# It has too few values for masks.
PLAINTEXT_MODEL = ADAPTERS / "t5_patterns" / "reference"
OTHER_MODEL = MASKABLE_MODEL = ADAPTERS / "distilgpt2_f16" / "reference"
PARTICIPANTS, OUTSIDER = ["member-00", "member-01", "member-02"], "member-03"
PARTICIPANT_OPTIONS = [option for name in PARTICIPANTS for option in ("--participant", name)]


def _list_risk_options(cluster):
    """If the members aggregate, PARTICIPANTS tolerate no failed aggregator, which is a risk."""
    return ["--accept-risks"] if cluster.genesis.config.members_aggregate else []


def list_task_options(cluster):
    """Return the options that `create_task` adds to a proposal."""
    return [*_list_risk_options(cluster), *list_privacy_options(cluster)]


def create_task(cluster, name, *options, model=OTHER_MODEL):
    execute_proposal(cluster, "--create-task", name, "--model", model, *_list_risk_options(cluster), *options)
    return cluster.get_client(task=name).get_model(timeout=TIMEOUT)
