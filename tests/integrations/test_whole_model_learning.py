"""Short runs of benchmarks.full_fine_tuning and benchmarks.batch_norm, on generated data."""

import pytest

pytest.importorskip("flwr")
pytest.importorskip("peft")

import torch
from transformers import GPT2Config, GPT2LMHeadModel

from benchmarks import batch_norm, full_fine_tuning


def test_full_fine_tune_through_trainer_reaches_the_loss_of_fedavg(tmp_path):
    torch.manual_seed(0)
    config = GPT2Config(vocab_size=64, n_positions=8, n_embd=64, n_layer=1, n_head=2)
    GPT2LMHeadModel(config).save_pretrained(tmp_path / "model-0")
    *batches, held_out = (
        torch.randint(0, 8, (4, 12, full_fine_tuning.BATCH_SIZE, 1)) + torch.arange(8)
    ).unbind()
    result = full_fine_tuning.compare_with_fedavg(tmp_path / "model-0", batches, held_out, 4, tmp_path)
    assert result["clip_factors"] == [[1] * 3] * 3
    assert result["fedavg_loss"] < 0.95 * result["initial_loss"]
    assert result["loss"] == pytest.approx(result["fedavg_loss"], rel=1e-4)


@pytest.mark.parametrize("pixel_scale", [1, 255])
def test_fresh_batch_norms_through_flower_reach_the_loss_of_fedavg(tmp_path, pixel_scale):
    generator = torch.Generator().manual_seed(0)
    labels, patterns = torch.arange(1300) % 10, torch.rand(10, 3, 16, 16, generator=generator)
    images = pixel_scale * (patterns[labels] + torch.rand(1300, 3, 16, 16, generator=generator)) / 2
    experiment = batch_norm.Experiment(images, labels, seed=1, round_count=6, sizes=(300,) * 4)
    result = batch_norm.run_masked_rounds(experiment, tmp_path)
    expected = batch_norm.run_fedavg(experiment)
    assert (result["excluded_count"], result["least_clip_factors"]) == (0, [1] * 6)
    assert expected["loss"] < 0.5 and result["loss"] == pytest.approx(expected["loss"], rel=0.1)
