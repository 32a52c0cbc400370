"""A server runs the cycle collector rarely, so an aggregator must free its old models without it."""

import gc
import logging
import re

from fedvault.formats.requests import GetStatus
from fedvault.services.aggregator import service
from fedvault.services.aggregator.workspace import ModelSlice
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import THREE_AGGREGATORS, wait_until, write_sliced_layout
from tests.support.faulty_servers import start_faulty, wrap_method

SLICE_COUNT = 7


def count_retained_slices():
    """Disable the collector, and log the number of models' slices at every status request."""
    gc.disable()
    service.FINISHED_TASK_SECONDS = 0.0

    @wrap_method(service.AggregatorService, "handle_call")
    def handle_call(original, aggregator, call):
        if isinstance(call.request, GetStatus):
            count = sum(type(item) is ModelSlice for item in gc.get_objects())
            logging.getLogger("fedvault.faults").info("retained %d slices", count)
        return original(aggregator, call)


def test_aggregator_keeps_only_the_latest_model_of_a_running_task(create_cluster, tmp_path):
    layout = write_sliced_layout(tmp_path, SLICE_COUNT)
    cluster = create_cluster(layout=layout, aggregation=THREE_AGGREGATORS)
    name, stopped, _ = cluster.list_names("aggregator")
    # Without the third aggregator, each model needs all slices from this one.
    cluster.kill(stopped)
    start_faulty(cluster, count_retained_slices, [name])

    def has_one_model():
        cluster.get_status(name)
        return re.findall(r"retained (\d+) slices", cluster.read_log(name))[-1:] == [str(SLICE_COUNT)]

    for _ in range(5):
        cluster.run_round()
    wait_until(has_one_model, timeout=30, interval=0.5)
    for task in ("first", "second"):
        execute_proposal(cluster, "--create-task", task, "--layout", layout, "--set", "plan.last_round", 1)
        cluster.run_round(task=task)
    wait_until(has_one_model, timeout=30, interval=0.5)
