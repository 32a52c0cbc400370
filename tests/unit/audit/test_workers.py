"""An audit's worker processes are an optimization, which a host may not support."""

import errno
import multiprocessing.synchronize
from unittest.mock import Mock

import pytest

from fedvault.audit import payloads
from fedvault.audit.verify import verify_export
from tests.support.bundles import AuditedConsortium


@pytest.mark.parametrize("code", [errno.ENOSPC, errno.EROFS])
def test_host_without_semaphores_verifies_in_one_process(tmp_path, monkeypatch, caplog, code):
    consortium = AuditedConsortium()
    consortium.finish_round()
    monkeypatch.setattr(payloads, "MIN_PARALLEL_BYTES", 0)
    monkeypatch.setattr(multiprocessing.synchronize, "Lock", Mock(side_effect=OSError(code, "sem_open")))
    assert verify_export(consortium.export_rounds(tmp_path / "bundle", 1), consortium.genesis, 2).matches
    assert "/dev/shm" in caplog.text
