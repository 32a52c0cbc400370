import threading
from unittest import mock

import pytest

pytest.importorskip("torch")

from fedvault.integrations import ranks


def test_other_ranks_get_heartbeats_while_one_request_keeps_running(monkeypatch):
    broadcasts, has_heartbeats = [], threading.Event()

    def record_broadcast(replies, src):
        broadcasts.append((replies[0] and replies[0].result, threading.current_thread()))
        if len(broadcasts) == 3:
            has_heartbeats.set()

    monkeypatch.setattr(ranks, "HEARTBEAT_SECONDS", 0.01)
    monkeypatch.setattr(ranks, "Participant", mock.Mock())
    monkeypatch.setattr("torch.distributed.is_initialized", lambda: True)
    monkeypatch.setattr("torch.distributed.get_rank", lambda: 0)
    monkeypatch.setattr("torch.distributed.broadcast_object_list", record_broadcast)
    request = mock.Mock(side_effect=lambda participant: has_heartbeats.wait(60) and "model")
    assert ranks.SharedParticipant("home", None, None).run_request(request) == "model"
    assert request.call_count == 1
    assert broadcasts == [
        (item, threading.current_thread()) for item in [None] * (len(broadcasts) - 1) + ["model"]
    ]
