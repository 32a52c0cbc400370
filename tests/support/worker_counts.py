"""A behavior for `spawn_faulty` that gives an aggregator the workers of a larger host."""

from fedvault.services.aggregator import service


def set_worker_count(count):
    service.compute_worker_count = lambda _: int(count)
