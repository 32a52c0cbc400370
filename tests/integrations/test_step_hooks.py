"""The checks of an optimizer accept another training run in the same process."""

import inspect
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, nullcontext

import pytest

torch = pytest.importorskip("torch")

from torch.optim.optimizer import _global_optimizer_post_hooks, register_optimizer_step_post_hook  # noqa: E402

from fedvault import InvalidInputError  # noqa: E402
from fedvault.integrations.optimizers import check_optimizer, clear_state_at_first_step  # noqa: E402
from fedvault.integrations.step_hooks import HookMonitor  # noqa: E402


def create_optimizer():
    parameter = torch.nn.Parameter(torch.ones(4, 4))
    return parameter, torch.optim.SGD([parameter])


def test_monitors_of_two_threads_share_one_wrapper():
    (first_parameter, first), (second_parameter, second) = create_optimizer(), create_optimizer()
    stack_depths = []

    def change_first_parameter(optimizer, *arguments):
        if optimizer is first:
            stack_depths.append(len(inspect.stack(0)))
            first_parameter.data += 1

    with ThreadPoolExecutor(1) as thread, register_optimizer_step_post_hook(change_first_parameter) as handle:
        monitor, other = (
            HookMonitor([first_parameter]),
            thread.submit(HookMonitor, [second_parameter]).result(),
        )
        for _ in range(3):
            monitor.wrap_hooks(first)
            other.wrap_hooks(second)
            first.step()
            thread.submit(second.step).result()
        monitor.restore_hooks()
        other.restore_hooks()
        assert stack_depths == stack_depths[:1] * 3
        assert _global_optimizer_post_hooks[handle.id] is change_first_parameter
    other.check_hooks()
    with pytest.raises(InvalidInputError, match="change_first_parameter changes the adapter"):
        monitor.check_hooks()


def test_call_of_another_thread_can_end_during_a_step(monkeypatch):
    _, optimizer = create_optimizer()
    other_call, cleared = ExitStack(), []
    with ThreadPoolExecutor(1) as thread:

        def end_other_call(item):
            cleared.append(item)
            thread.submit(other_call.close).result()

        monkeypatch.setattr("fedvault.integrations.optimizers.clear_state", end_other_call)
        with clear_state_at_first_step():
            thread.submit(other_call.enter_context, clear_state_at_first_step()).result()
            optimizer.step()
    assert cleared == [optimizer]


@pytest.mark.parametrize("registry", ["mng", "page_mng", "slow_weights"])
def test_registries_of_bitsandbytes_may_have_tensors_of_another_model(monkeypatch, registry):
    bitsandbytes = pytest.importorskip("bitsandbytes")
    embedding, other = torch.nn.Embedding(8, 4), torch.nn.Embedding(8, 4)
    optimizer = bitsandbytes.optim.AdamW8bit(embedding.parameters())
    owner, name = {
        "mng": (optimizer.mng, "module_weight_config_triple"),
        "page_mng": (optimizer.page_mng, "paged_tensors"),
        "slow_weights": (optimizer, "slow_weights"),
    }[registry]
    monkeypatch.setattr(owner, name, [other.weight], raising=False)
    with pytest.raises(InvalidInputError, match="slow_weights") if owner is optimizer else nullcontext():
        check_optimizer(optimizer, [embedding.weight])
