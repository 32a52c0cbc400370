"""The initializers that model 0 may use, checked against the installed PEFT."""

import pytest

pytest.importorskip("peft")

import torch
from peft import LoraConfig, PeftModel, get_peft_model
from transformers import AutoModelForCausalLM

from fedvault.adapters.config import REPRODUCIBLE_INITIALIZERS
from fedvault.adapters.reader import create_spec
from fedvault.adapters.writer import save_adapter
from tests.cluster.harness import ADAPTERS
from tests.integrations.training import create_tiny_dataset


def load_base_model(seed):
    torch.manual_seed(seed)
    return AutoModelForCausalLM.from_pretrained(ADAPTERS / "llama_f32" / "base_model")


@pytest.mark.parametrize("initializer", [*REPRODUCIBLE_INITIALIZERS, "Gaussian", "OLoRA"])
def test_member_reproduces_the_logits_of_the_founder(initializer, tmp_path):
    config = LoraConfig(r=4, target_modules=["q_proj", "v_proj"], init_lora_weights=initializer)
    founder_model = get_peft_model(load_base_model(seed=1), config).eval()
    founder_model.save_pretrained(tmp_path / "initial")
    spec, payload = create_spec(tmp_path / "initial")
    save_adapter(tmp_path / "global", payload, spec)
    member_model = PeftModel.from_pretrained(load_base_model(seed=2), tmp_path / "global", is_trainable=True)
    input_ids = create_tiny_dataset()[0]["input_ids"][None]
    torch.testing.assert_close(member_model.eval()(input_ids).logits, founder_model(input_ids).logits)
