"""Real libraries train each kind of model through both integrations, and load the result."""

import itertools
from functools import partial

import pytest

pytest.importorskip("flwr")
pytest.importorskip("peft")

import numpy as np
import peft
import safetensors.torch
import torch
import transformers
from flwr.client import NumPyClient

from fedvault import Client, InvalidInputError
from fedvault.adapters.reader import build_payload, create_spec
from fedvault.integrations.flower import run_flower_client
from fedvault.integrations.transformers import FedvaultCallback
from tests.cluster.governance_support import execute_proposal
from tests.cluster.harness import TIMEOUT
from tests.integrations import training
from tests.integrations.tasks import MEMBER, finish_oldest_task_at_limit

_task_numbers = itertools.count(1000)

LLAMA = transformers.LlamaConfig(
    vocab_size=32,
    hidden_size=64,
    intermediate_size=64,
    num_hidden_layers=2,
    num_attention_heads=2,
    tie_word_embeddings=True,
)
PEFT_CONFIGS = {
    "ia3": partial(peft.IA3Config),
    "prompt_tuning": partial(peft.PromptTuningConfig, num_virtual_tokens=4),
    "prefix_tuning": partial(peft.PrefixTuningConfig, num_virtual_tokens=4),
    "adalora": partial(peft.AdaLoraConfig, total_step=10),
    "vera": partial(peft.VeraConfig, r=4),
    "loha": partial(peft.LoHaConfig, target_modules=["q_proj"]),
    "oft": partial(peft.OFTConfig, r=0, oft_block_size=8, target_modules=["q_proj"]),
    "fourierft": partial(peft.FourierFTConfig, n_frequency=16),
    "layer_norms": partial(peft.LNTuningConfig),
    "adaption_prompt": partial(peft.AdaptionPromptConfig, adapter_len=4, adapter_layers=2),
}


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(aggregation={"privacy": "masked"})


class Task:
    """A task in which the peers repeat the change of the first member's update."""

    def __init__(self, cluster, model, privacy="masked", options=()):
        finish_oldest_task_at_limit(cluster)
        self.cluster, self.name, self.home = cluster, f"task-{next(_task_numbers)}", cluster.get_home(MEMBER)
        execute_proposal(
            cluster, "--create-task", self.name, "--model", model, "--privacy", privacy, *options
        )
        self.client = cluster.get_client(MEMBER, self.name)

    def run_rounds(self, train, monkeypatch, round_count=2, is_16_bit_training=False):
        """Return the last model, after checking that each one equals the first member's update.

        With `is_16_bit_training`, an update is a 16-bit change of a start that can have more bits.
        """
        submit_update, updates = Client.submit_update, []
        # Only the Flower client makes a single step of a fresh Adam.
        is_sign_update = getattr(train, "func", None) is run_flower

        def submit_for_all(client, update, **options):
            updates.append(update)
            for member in self.cluster.members[1:]:
                submit_update(self.cluster.get_client(member, self.name), update, **options)
            return submit_update(client, update, **options)

        monkeypatch.setattr(Client, "submit_update", submit_for_all)
        train(home=self.home, task=self.name, last_round=round_count, timeout=TIMEOUT)
        assert len(updates) == round_count
        for number, update in enumerate(updates, 1):
            model = self.client.get_model(number)
            if model.manifest.privacy == "masked":
                update = self._average_dithered_inputs(number, update, is_sign_update, is_16_bit_training)
            for name, values in update.items():
                # A statistic's scale multiplies its rounding error.
                tolerance = 1e-2 if ".running_" in name else 1e-4
                np.testing.assert_allclose(
                    model.checkpoint_tensors[name], values, 1e-4, tolerance, err_msg=name
                )
        return model

    def _average_dithered_inputs(self, number, update, is_sign_update, is_16_bit_training):
        """An input has unbiased noise of up to half a unit of 16 bits, or half of a sign update's change."""
        parent = self.client.get_model(number - 1).checkpoint_tensors
        clients = (self.cluster.get_client(member, self.name) for member in self.cluster.members)
        inputs = [client.open_update(number).tensors for client in clients]
        products = np.zeros(2)
        for name, values in update.items():
            values = values.astype(np.float32)
            is_16_bit = is_16_bit_training or not (values.view(np.uint32) % 2**13).any()
            change = values - parent[name]
            noise = np.maximum(is_sign_update * np.abs(change) / 2, is_16_bit * 2**-8 * np.abs(values))
            tolerance = 1e-4 * np.abs(values) + (1e-2 if ".running_" in name else 1e-4 + noise)
            assert all(np.all(np.abs(tensors[name] - values) <= tolerance) for tensors in inputs), name
            if ".running_" not in name:
                products += np.vdot(inputs[0][name] - parent[name], change), np.vdot(change, change)
        assert products[0] / products[1] == pytest.approx(1, abs=0.03)
        return {name: np.mean([tensors[name] for tensors in inputs], 0) for name in update}


def run_trainer(model, directory, dataset=None, **options):
    arguments = transformers.TrainingArguments(
        directory,
        use_cpu=True,
        disable_tqdm=True,
        learning_rate=3e-3,
        per_device_train_batch_size=4,
        save_strategy="no",
        remove_unused_columns=False,
    )
    callbacks = [FedvaultCallback(**options)]
    transformers.Trainer(
        model, arguments, train_dataset=dataset or training.create_tiny_dataset(), callbacks=callbacks
    ).train()


def compute_logits(model, batch=None):
    with torch.no_grad():
        return model.eval()(**(batch or {"input_ids": torch.arange(8)[None]})).logits


def create_llama(dtype=torch.float32):
    torch.manual_seed(next(_task_numbers))
    return transformers.LlamaForCausalLM(transformers.LlamaConfig(**LLAMA.to_dict())).to(dtype)


@pytest.mark.parametrize("method", PEFT_CONFIGS)
def test_trainer_trains_each_peft_method(cluster, tmp_path, monkeypatch, method):
    create_llama().save_pretrained(tmp_path / "base")
    load_base = partial(transformers.AutoModelForCausalLM.from_pretrained, tmp_path / "base")
    model = peft.get_peft_model(load_base(), PEFT_CONFIGS[method](task_type="CAUSAL_LM"))
    model.save_pretrained(tmp_path / "model-0")
    initial_logits, task = compute_logits(model), Task(cluster, tmp_path / "model-0", "plaintext")
    task.run_rounds(partial(run_trainer, model, tmp_path), monkeypatch).save(tmp_path / "global")
    logits = compute_logits(peft.PeftModel.from_pretrained(load_base(), tmp_path / "global"))
    assert torch.equal(logits, compute_logits(model)) and not torch.equal(logits, initial_logits)
    model.save_pretrained(tmp_path / "saved")
    assert build_payload(tmp_path / "saved", task.client.get_model().spec) == task.client.get_model().payload


def test_method_that_saves_no_trained_weights_is_refused(tmp_path):
    config = peft.PromptEncoderConfig(task_type="CAUSAL_LM", num_virtual_tokens=4, encoder_hidden_size=8)
    (model := peft.get_peft_model(create_llama(), config)).save_pretrained(tmp_path)
    with pytest.raises(InvalidInputError, match="output of this method's prompt encoder"):
        build_payload(model, create_spec(tmp_path)[0])


@pytest.mark.parametrize(
    ("dtype", "is_compiled"), [(torch.float32, False), (torch.bfloat16, False), (torch.float32, True)]
)
def test_trainer_trains_a_sharded_checkpoint_with_tied_weights(
    cluster, tmp_path, monkeypatch, dtype, is_compiled
):
    create_llama(dtype).save_pretrained(tmp_path / "model-0", max_shard_size="40KB")
    task = Task(cluster, tmp_path / "model-0", options=("--set", "plan.momentum", "0.5"))
    model = create_llama(dtype)
    trained = torch.compile(model, backend="eager") if is_compiled else model
    train = partial(run_trainer, trained, tmp_path)
    task.run_rounds(train, monkeypatch, is_16_bit_training=dtype == torch.bfloat16).save(tmp_path / "global")
    loaded = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "global")
    assert loaded.dtype == dtype and loaded.lm_head.weight is loaded.model.embed_tokens.weight
    assert all(torch.equal(values, model.state_dict()[name]) for name, values in loaded.state_dict().items())


def test_trainer_trains_a_model_whose_tensors_transformers_renames(cluster, tmp_path, monkeypatch):
    config = transformers.ViTConfig(
        hidden_size=32,
        intermediate_size=32,
        num_hidden_layers=1,
        num_attention_heads=2,
        image_size=8,
        patch_size=4,
    )
    transformers.ViTForImageClassification(config).save_pretrained(tmp_path / "model-0")
    model = transformers.AutoModelForImageClassification.from_pretrained(tmp_path / "model-0")
    assert {item.name for item in create_spec(tmp_path / "model-0")[0].tensors} - model.state_dict().keys()
    dataset = [{"pixel_values": torch.randn(3, 8, 8), "labels": index % 2} for index in range(8)]
    train = partial(run_trainer, model, tmp_path, dataset)
    Task(cluster, tmp_path / "model-0").run_rounds(train, monkeypatch).save(tmp_path / "global")
    loaded, batch = (
        type(model).from_pretrained(tmp_path / "global"),
        {"pixel_values": torch.randn(1, 3, 8, 8)},
    )
    assert torch.equal(compute_logits(loaded, batch), compute_logits(model, batch))


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (
            lambda model: setattr(model.lm_head, "weight", torch.nn.Parameter(model.lm_head.weight.clone())),
            "lm_head.weight.*not tied",
        ),
        (lambda model: setattr(model.config, "rms_norm_eps", 0.5), "rms_norm_eps is 0.5"),
        (lambda model: peft.get_peft_model(model, peft.LoraConfig()), "has a PEFT adapter"),
    ],
)
def test_trainer_refuses_another_model_before_it_trains(cluster, tmp_path, change, message):
    (model := create_llama()).save_pretrained(tmp_path / "model-0")
    task = Task(cluster, tmp_path / "model-0")
    change(model)
    with pytest.raises(InvalidInputError, match=message):
        run_trainer(model, tmp_path, home=task.home, task=task.name, timeout=TIMEOUT)


class StateDictClient(NumPyClient):
    """The client of Flower's PyTorch tutorial."""

    def __init__(self, model, batch, loads_arrays=True):
        self.model, self.batch, self.loads_arrays = model, batch, loads_arrays

    def fit(self, parameters, config):
        if self.loads_arrays:
            self.model.load_state_dict(
                dict(zip(self.model.state_dict(), map(torch.tensor, parameters), strict=True))
            )
        optimizer = torch.optim.AdamW(self.model.train().parameters())
        optimizer.zero_grad()
        self.model(**self.batch).loss.backward()
        optimizer.step()
        return [values.numpy() for values in self.model.state_dict().values()], 1, {}


def run_flower(client, **options):
    run_flower_client(client, tensor_names=list(client.model.state_dict()), **options)


def create_resnet():
    config = transformers.ResNetConfig(
        embedding_size=8, depths=[1, 1], hidden_sizes=[8, 16], layer_type="basic"
    )
    return transformers.ResNetForImageClassification(config)


IMAGES = {"pixel_values": 255 * torch.rand(4, 3, 16, 16), "labels": torch.tensor([0, 1, 0, 1])}


@pytest.mark.parametrize("privacy", ["masked", "plaintext"])
def test_flower_trains_a_state_dict_with_fresh_batch_norms_on_raw_pixels(
    cluster, tmp_path, monkeypatch, privacy
):
    safetensors.torch.save_file(create_resnet().state_dict(), tmp_path / "model-0.safetensors")
    options = ("--set", "initial_bound", "100") if privacy == "masked" else ()
    task = Task(cluster, tmp_path / "model-0.safetensors", privacy, options)
    train = partial(run_flower, StateDictClient(create_resnet(), IMAGES))
    task.run_rounds(train, monkeypatch).save(tmp_path / "global.safetensors")
    (loaded := create_resnet()).load_state_dict(safetensors.torch.load_file(tmp_path / "global.safetensors"))
    assert loaded.resnet.embedder.embedder.normalization.running_var.max() > 128


@pytest.mark.parametrize("save", ["save_pretrained", "save_model", "clone"])
def test_flower_trains_tied_weights_however_model_0_stores_them(cluster, tmp_path, monkeypatch, save):
    model, path = (
        create_llama(),
        tmp_path / ("model-0" if save == "save_pretrained" else "model-0.safetensors"),
    )
    if save == "save_pretrained":
        model.save_pretrained(path)
    elif save == "save_model":
        safetensors.torch.save_model(model, path)
    else:
        safetensors.torch.save_file({name: item.clone() for name, item in model.state_dict().items()}, path)
    batch = dict.fromkeys(("input_ids", "labels"), torch.arange(8)[None])
    result = Task(cluster, path).run_rounds(partial(run_flower, StateDictClient(model, batch)), monkeypatch)
    assert result.spec.element_count == model.num_parameters()
    result.save(tmp_path / "global")
    if save == "clone":
        model.load_state_dict(safetensors.torch.load_file(tmp_path / "global" / "model.safetensors"))
    else:
        safetensors.torch.load_model(model, tmp_path / "global" / "model.safetensors")


@pytest.mark.parametrize("architecture", ["bert", "distilbert"])
def test_flower_ties_the_head_to_a_vocabulary_that_is_smaller_than_the_positions(
    cluster, tmp_path, monkeypatch, architecture
):
    sizes = {"hidden_size": 32, "num_hidden_layers": 1, "num_attention_heads": 4, "vocab_size": 96}
    sizes |= {"intermediate_size" if architecture == "bert" else "hidden_dim": 48}
    model = transformers.AutoModelForMaskedLM.from_config(
        transformers.AutoConfig.for_model(architecture, **sizes)
    )
    model.save_pretrained(tmp_path / "model-0")
    client = StateDictClient(model, dict.fromkeys(("input_ids", "labels"), torch.arange(8)[None]))
    Task(cluster, tmp_path / "model-0").run_rounds(partial(run_flower, client), monkeypatch, 1)


@pytest.mark.parametrize("privacy", ["masked", "plaintext"])
@pytest.mark.parametrize("is_checkpoint", [True, False])
def test_flower_trains_a_model_with_renamed_tensors(
    cluster, tmp_path, monkeypatch, caplog, is_checkpoint, privacy
):
    sizes = {"hidden_size": 32, "intermediate_size": 48, "num_hidden_layers": 1, "num_attention_heads": 4}
    config = transformers.ViTConfig(image_size=16, patch_size=8, **sizes)
    model, loaded = (transformers.ViTForImageClassification(config) for _ in range(2))
    if is_checkpoint:
        model.save_pretrained(path := tmp_path / "model-0")
    else:
        safetensors.torch.save_model(model, path := tmp_path / "model-0.safetensors")
    train = partial(run_flower, StateDictClient(model, IMAGES))
    Task(cluster, path, privacy).run_rounds(train, monkeypatch).load_into(loaded)
    # A masked sender dithers the single step of Adam by up to half of the learning rate 1e-3.
    tolerance = 1e-4 + 5e-4 * (privacy == "masked")
    torch.testing.assert_close(loaded.state_dict(), model.state_dict(), rtol=1e-4, atol=tolerance)
    assert "load_state_dict would skip" not in caplog.text


def test_tensors_of_a_model_warn_if_transformers_renames_them(cluster, tmp_path, caplog):
    sizes = {"hidden_size": 32, "intermediate_size": 48, "num_hidden_layers": 1, "num_attention_heads": 4}
    transformers.GPTNeoXForCausalLM(transformers.GPTNeoXConfig(vocab_size=96, **sizes)).save_pretrained(
        tmp_path
    )
    model = Task(cluster, tmp_path).client.wait_for_model(0, timeout=TIMEOUT)
    assert "embed_out.weight" in model.tensors and "such as embed_out.weight" in caplog.text
    module = transformers.GPTNeoXForCausalLM(transformers.GPTNeoXConfig(vocab_size=97, **sizes))
    expected = {name: values.clone() for name, values in module.state_dict().items()}
    with pytest.raises(InvalidInputError, match="has shape"):
        model.load_into(module)
    torch.testing.assert_close(module.state_dict(), expected, rtol=0, atol=0)


@pytest.mark.parametrize("method", ["prompt_tuning", "prefix_tuning"])
def test_refusal_of_a_frozen_prompt_advises_a_load_that_trains(cluster, tmp_path, monkeypatch, method):
    create_llama().save_pretrained(tmp_path / "base")
    load_base = partial(transformers.AutoModelForCausalLM.from_pretrained, tmp_path / "base")
    config = PEFT_CONFIGS[method](task_type="CAUSAL_LM")
    peft.get_peft_model(load_base(), config).save_pretrained(tmp_path / "model-0")
    task = Task(cluster, tmp_path / "model-0", "plaintext")
    model = peft.PeftModel.from_pretrained(load_base(), tmp_path / "model-0")
    with pytest.raises(
        InvalidInputError, match=r"directory\), then call model.prompt_encoder.requires_grad_"
    ):
        run_trainer(model, tmp_path, home=task.home, task=task.name, timeout=TIMEOUT)
    model.prompt_encoder.requires_grad_()
    model.active_peft_config.inference_mode = False
    task.run_rounds(partial(run_trainer, model, tmp_path), monkeypatch, 1)


def test_module_may_have_tensors_that_save_pretrained_leaves_out(tmp_path):
    sizes = {
        "d_model": 16,
        "encoder_layers": 1,
        "decoder_layers": 1,
        "encoder_ffn_dim": 8,
        "decoder_ffn_dim": 8,
    }
    config = transformers.MarianConfig(vocab_size=96, pad_token_id=0, decoder_start_token_id=1, **sizes)
    (model := transformers.MarianMTModel(config)).save_pretrained(tmp_path)
    spec, payload = create_spec(tmp_path)
    assert build_payload(model, spec) == payload


def test_flower_client_that_loads_no_array_is_refused(cluster, tmp_path):
    create_resnet().save_pretrained(tmp_path / "model-0")
    task, client = (
        Task(cluster, tmp_path / "model-0"),
        StateDictClient(create_resnet(), IMAGES, loads_arrays=False),
    )
    with pytest.raises(InvalidInputError, match="differs from the received one"):
        run_flower(client, home=task.home, task=task.name, timeout=TIMEOUT)


def test_adapter_with_a_trained_batch_norm_keeps_its_integer_buffer(cluster, tmp_path, monkeypatch):
    create_resnet().save_pretrained(tmp_path / "base")
    load_base = partial(transformers.AutoModelForImageClassification.from_pretrained, tmp_path / "base")
    model = peft.get_peft_model(
        load_base(), peft.LoraConfig(target_modules=["convolution"], modules_to_save=["normalization"])
    )
    model.save_pretrained(tmp_path / "model-0")
    dataset = [{"pixel_values": torch.randn(3, 16, 16), "labels": index % 2} for index in range(8)]
    result = Task(cluster, tmp_path / "model-0", "plaintext").run_rounds(
        partial(run_trainer, model, tmp_path, dataset), monkeypatch
    )
    result.save(tmp_path / "global")
    loaded, batch = (
        peft.PeftModel.from_pretrained(load_base(), tmp_path / "global"),
        {"pixel_values": torch.randn(1, 3, 16, 16)},
    )
    assert torch.equal(compute_logits(loaded, batch), compute_logits(model, batch))


def test_fused_experts_are_read_but_refused_by_the_callback(cluster, tmp_path):
    options = {"hidden_size": 32, "intermediate_size": 32, "num_attention_heads": 2, "num_key_value_heads": 2}
    config = transformers.MixtralConfig(vocab_size=32, num_hidden_layers=1, num_local_experts=2, **options)
    transformers.MixtralForCausalLM(config).save_pretrained(tmp_path / "model-0")
    model, task = (
        transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "model-0"),
        Task(cluster, tmp_path / "model-0"),
    )
    spec, payload = create_spec(tmp_path / "model-0")
    assert build_payload(model, spec) == payload
    with pytest.raises(InvalidInputError, match=r"converts tensor .*experts"):
        run_trainer(model, tmp_path, home=task.home, task=task.name, timeout=TIMEOUT)


@pytest.mark.parametrize("is_compiled", [False, True])
def test_resumed_trainer_continues_the_round_of_a_whole_model(
    cluster, tmp_path, monkeypatch, caplog, is_compiled
):
    create_llama().save_pretrained(tmp_path / "model-0")

    def create_trainer(*callbacks):
        arguments = transformers.TrainingArguments(
            tmp_path / "run",
            use_cpu=True,
            disable_tqdm=True,
            per_device_train_batch_size=2,
            save_steps=2,
            remove_unused_columns=False,
        )
        model = torch.compile(create_llama(), backend="eager") if is_compiled else create_llama()
        return transformers.Trainer(
            model, arguments, train_dataset=training.create_tiny_dataset(), callbacks=list(callbacks)
        )

    def crash_and_resume(**options):
        with pytest.raises(training.CrashError):
            create_trainer(FedvaultCallback(**options), training.CrashCallback()).train()
        assert create_trainer(FedvaultCallback(**options)).train(resume_from_checkpoint=True).global_step == 4

    Task(cluster, tmp_path / "model-0").run_rounds(crash_and_resume, monkeypatch, round_count=1)
    assert "has not restored" not in caplog.text


class AdapterClient(StateDictClient):
    def fit(self, parameters, config):
        names = list(peft.get_peft_model_state_dict(self.model))
        peft.set_peft_model_state_dict(
            self.model, dict(zip(names, map(torch.tensor, parameters), strict=True))
        )
        super().fit(parameters, config)
        return [values.numpy() for values in peft.get_peft_model_state_dict(self.model).values()], 1, {}


@pytest.mark.parametrize("method", ["ia3", "prompt_tuning", "vera"])
def test_flower_trains_other_peft_methods(cluster, tmp_path, monkeypatch, method):
    create_llama().save_pretrained(tmp_path / "base")
    base_model = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "base")
    (model := peft.get_peft_model(base_model, PEFT_CONFIGS[method](task_type="CAUSAL_LM"))).save_pretrained(
        tmp_path / "model-0"
    )
    client = AdapterClient(
        model, dict.fromkeys(("input_ids", "labels"), torch.arange(8)[None]), loads_arrays=False
    )
    train = partial(run_flower_client, client, tensor_names=list(peft.get_peft_model_state_dict(model)))
    Task(cluster, tmp_path / "model-0", "plaintext").run_rounds(train, monkeypatch)
