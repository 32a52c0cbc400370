"""FedvaultCallback signs only updates that started from the round's parent and were trained for the round."""

import json

import pytest

pytest.importorskip("peft")

import numpy as np
import torch
from transformers import Trainer, TrainerCallback, TrainingArguments

from fedvault import InvalidInputError
from fedvault.adapters.peft_models import get_adapter_tensors, load_adapter_tensors
from fedvault.integrations.transformers import FedvaultCallback
from tests.cluster.harness import TIMEOUT
from tests.integrations import training

MEMBER = "member-00"
STEPS_PER_EPOCH = 4
LEARNING_RATE = 1e-4
# Adam moves an element by about LEARNING_RATE in each step. The peers move it by about 0.02 in each round.
MAX_DISTANCE = 20 * LEARNING_RATE


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    cluster = create_module_cluster(rounds={"deadline_seconds": 3600})
    with training.run_responding_peers(cluster):
        complete_round_without_training(cluster)
        yield cluster


def complete_round_without_training(cluster):
    training.submit_peer_updates(cluster, cluster.get_client().get_model(), [MEMBER])


class Member:
    """The first member's training scripts, and its updates since the test began."""

    def __init__(self, cluster, output_directory):
        self.client, self.home = cluster.get_client(), cluster.get_home(MEMBER)
        self.output_directory = output_directory
        self.first_round = self.client.get_model().next_round

    def create_trainer(
        self,
        *,
        steps_per_round=None,
        create_optimizer=None,
        optimizer_class=None,
        callbacks=(),
        allow_unchecked_model=False,
        **arguments,
    ):
        defaults = {"per_device_train_batch_size": 2, "learning_rate": LEARNING_RATE, "num_train_epochs": 2}
        defaults |= {"lr_scheduler_type": "constant", "save_strategy": "no", "disable_tqdm": True}
        model, dataset = training.load_tiny_model(), training.create_tiny_dataset()
        return Trainer(
            model,
            TrainingArguments(self.output_directory, use_cpu=True, **(defaults | arguments)),
            train_dataset=dataset,
            eval_dataset=dataset,
            optimizers=(create_optimizer and create_optimizer(get_trainable_parameters(model)), None),
            optimizer_cls_and_kwargs=optimizer_class and (optimizer_class, {}),
            callbacks=[
                FedvaultCallback(
                    self.home,
                    steps_per_round=steps_per_round,
                    allow_unchecked_model=allow_unchecked_model,
                    timeout=TIMEOUT,
                ),
                *callbacks,
            ],
        )

    def train_until_crash(self, step, **arguments):
        """Crash after the checkpoint of `step` is saved."""
        callbacks = [training.CrashCallback()]
        with pytest.raises(training.CrashError):
            self.create_trainer(
                callbacks=callbacks, save_strategy="steps", save_steps=step, **arguments
            ).train()

    def compute_distances(self):
        """Return the root mean square difference between each certified update and its parent."""
        assert self.client.get_round().updates == []
        return [
            compute_distance(
                self.client.get_update(number, MEMBER).tensors, self.client.get_model(number - 1).tensors
            )
            for number in range(self.first_round, self.client.get_model().next_round)
        ]

    def assert_trained_rounds(self, round_count):
        distances = self.compute_distances()
        assert len(distances) == round_count
        assert all(0 < distance < MAX_DISTANCE for distance in distances), distances

    def copy_adapter(self, model):
        tensors = get_adapter_tensors(model, self.client.home.genesis.spec)
        return {name: tensor.numpy().copy() for name, tensor in tensors.items()}


@pytest.fixture
def member(cluster, tmp_path):
    return Member(cluster, tmp_path)


def compute_distance(first, second):
    return float(np.sqrt(np.mean(np.concatenate([(first[key] - second[key]).ravel() for key in first]) ** 2)))


def get_trainable_parameters(model):
    return [parameter for parameter in model.parameters() if parameter.requires_grad]


class LookaheadAdam(torch.optim.Adam):
    """Moves the parameters halfway back to slow weights, which are outside its state."""

    def __init__(self, parameters):
        super().__init__(parameters, LEARNING_RATE)
        self.copies = {item: item.detach().clone() for group in self.param_groups for item in group["params"]}

    @torch.no_grad()
    def step(self, closure=None):
        super().step()
        for parameter, copy in self.copies.items():
            parameter.copy_(copy.lerp_(parameter, 0.5))


def create_master_weight_adam(parameters):
    return torch.optim.Adam([parameter.detach().clone() for parameter in parameters])


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"create_optimizer": LookaheadAdam}, "LookaheadAdam is not Adam, AdamW or SGD"),
        ({"create_optimizer": torch.optim.RMSprop}, "optimizer_cls_and_kwargs"),
        ({"create_optimizer": create_master_weight_adam}, "other tensors than the adapter"),
    ],
)
def test_optimizer_that_cannot_be_rebuilt_is_refused(member, options, message):
    with pytest.raises(InvalidInputError, match=message):
        member.create_trainer(**options).train()
    member.assert_trained_rounds(0)


def test_optimizer_with_other_arguments_than_the_trainers_is_refused(member):
    trainer = member.create_trainer(optim="rmsprop")
    trainer.optimizer = torch.optim.RMSprop(trainer.create_optimizer().param_groups, alpha=0.5)
    with pytest.raises(InvalidInputError, match="create_optimizer does not create it"):
        trainer.train()


def test_layer_wise_optimizer_is_refused(member):
    trainer = member.create_trainer(create_optimizer=torch.optim.RMSprop, optim="galore_adamw_layerwise")
    with pytest.raises(InvalidInputError, match="runs in the backward pass"):
        trainer.train()


def test_lookahead_trains_from_each_parent(member):
    member.create_trainer(optimizer_class=LookaheadAdam, num_train_epochs=3).train()
    member.assert_trained_rounds(3)


@pytest.mark.parametrize("crash_step", [2, 3])
def test_rebuilt_optimizer_trains_from_each_parent_after_a_resume(member, crash_step):
    member.train_until_crash(crash_step, optimizer_class=LookaheadAdam)
    member.create_trainer(optimizer_class=LookaheadAdam).train(resume_from_checkpoint=True)
    member.assert_trained_rounds(2)


@pytest.mark.parametrize(
    ("optimizer_name", "expected_step_count"),
    [("adamw_torch", 7), ("adamw_bnb_8bit", 7), ("rmsprop", 3), ("adagrad", 3), ("adafactor", 3)],
)
def test_only_adam_keeps_its_state_and_each_optimizer_follows_the_schedule(
    member, optimizer_name, expected_step_count
):
    steps = []

    class StateRecorder(TrainerCallback):
        def on_pre_optimizer_step(self, args, state, control, optimizer, **options):
            counts = {int(entries["step"]) for entries in optimizer.state.values()}
            steps.append((counts, optimizer.param_groups[0]["lr"] / LEARNING_RATE))

    member.create_trainer(
        optim=optimizer_name, lr_scheduler_type="linear", callbacks=[StateRecorder()]
    ).train()
    member.assert_trained_rounds(2)
    assert steps[-1][0] == {expected_step_count}
    assert [factor for _, factor in steps] == pytest.approx([1 - step / 8 for step in range(8)])


@pytest.mark.parametrize("eval_strategy", ["no", "steps", "epoch"])
def test_schedule_free_optimizer_trains_from_each_parent(cluster, member, eval_strategy):
    pytest.importorskip("schedulefree")
    arguments = {"optim": "schedule_free_adamw", "eval_strategy": eval_strategy, "eval_steps": 3}
    member.train_until_crash(2 * STEPS_PER_EPOCH + 1, num_train_epochs=4, **arguments)
    member.assert_trained_rounds(2)
    complete_round_without_training(cluster)
    resumed = Member(cluster, member.output_directory)
    trainer = resumed.create_trainer(num_train_epochs=4, **arguments)
    trainer.train(resume_from_checkpoint=True)
    resumed.assert_trained_rounds(1)
    assert compute_distance(member.copy_adapter(trainer.model), member.client.get_model().tensors) == 0
    trainer.evaluate()
    assert compute_distance(member.copy_adapter(trainer.model), member.client.get_model().tensors) == 0


@pytest.mark.parametrize(("step", "message"), [(0, "before its first step"), (2, "after its step 2")])
def test_callback_that_restores_local_weights_is_refused(member, step, message):
    local_tensors = member.copy_adapter(training.load_tiny_model())

    class RestoreCallback(TrainerCallback):
        def on_step_end(self, args, state, control, model, **options):
            if state.global_step == step:
                load_adapter_tensors(model, local_tensors)

        on_train_begin = on_step_end

    with pytest.raises(InvalidInputError, match=message):
        member.create_trainer(callbacks=[RestoreCallback()]).train()
    member.assert_trained_rounds(0)


@pytest.mark.parametrize("location", ["backward_pass", "callback"])
def test_gradual_restoration_of_local_weights_is_refused(member, location):
    trainer = member.create_trainer()
    restore_weights, callback = training.create_restoring_hook(trainer.model), TrainerCallback()
    if location == "callback":
        callback.on_step_end = lambda *arguments, **options: restore_weights()
        trainer.add_callback(callback)
    else:
        get_trainable_parameters(trainer.model)[0].register_post_accumulate_grad_hook(restore_weights)
    with pytest.raises(InvalidInputError, match="changed outside the optimizer"):
        trainer.train()
    member.assert_trained_rounds(0)


@pytest.mark.parametrize("is_last", [False, True])
@pytest.mark.parametrize(
    "event", ["on_step_begin", "on_substep_end", "on_pre_optimizer_step", "on_optimizer_step"]
)
def test_callback_that_restores_local_weights_within_a_step_is_refused(member, event, is_last):
    trainer = member.create_trainer(gradient_accumulation_steps=2)
    restore_weights, callback = training.create_restoring_hook(trainer.model), TrainerCallback()
    setattr(callback, event, lambda *arguments, **options: restore_weights())
    callbacks = trainer.callback_handler.callbacks
    callbacks.insert(len(callbacks) if is_last else 0, callback)
    with pytest.raises(InvalidInputError, match=r"changed outside the optimizer|before its first step"):
        trainer.train()
    member.assert_trained_rounds(0)


@pytest.mark.parametrize("changes_weights", [False, True])
def test_callback_is_accepted_if_it_only_reads_the_weights_or_is_allowed(member, changes_weights):
    trainer = member.create_trainer(
        create_optimizer=lambda items: torch.optim.Adam(items, LEARNING_RATE),
        allow_unchecked_model=changes_weights,
    )
    averages = {item: item.detach().clone() for item in get_trainable_parameters(trainer.model)}

    def update_averages(*arguments, **options):
        for parameter, average in averages.items():
            average.lerp_(parameter.detach().mul_(1 - 1e-5 * changes_weights), 0.1)

    callback = TrainerCallback()
    callback.on_optimizer_step = update_averages
    trainer.add_callback(callback)
    trainer.train()
    member.assert_trained_rounds(2)


def activate_second_adapter(model, active_adapters):
    model.add_adapter("private", model.active_peft_config)
    model.base_model.set_adapter(active_adapters)


@pytest.mark.parametrize(
    ("modify_model", "message"),
    [
        (lambda model: model.requires_grad_(False), "is_trainable=True"),
        (lambda model: model.disable_adapter_layers(), "enabled=False"),
        (lambda model: model.merge_adapter(), r"merged_adapters=\['default'\]"),
        (lambda model: activate_second_adapter(model, ["private"]), r"active_adapters=\['private'\]"),
        (lambda model: activate_second_adapter(model, ["default", "private"]), "'default', 'private'"),
        (lambda model: model.lm_head.requires_grad_(True), "lm_head.weight is trained"),
    ],
)
def test_model_that_does_not_train_exactly_the_adapter_is_refused(member, modify_model, message):
    trainer = member.create_trainer()
    # As under gradient checkpointing, the backward pass then succeeds without a trainable parameter.
    trainer.model.enable_input_require_grads()
    modify_model(trainer.model)
    with pytest.raises(InvalidInputError, match=message):
        trainer.train()
    member.assert_trained_rounds(0)


def test_base_weight_that_is_unfrozen_during_training_is_refused(member):
    class UnfreezeCallback(TrainerCallback):
        def on_step_end(self, args, state, control, model, optimizer, **options):
            if state.global_step == 2:
                optimizer.param_groups[0]["params"].append(model.lm_head.weight.requires_grad_(True))

    with pytest.raises(InvalidInputError, match="is not part of the adapter"):
        member.create_trainer(callbacks=[UnfreezeCallback()]).train()
    member.assert_trained_rounds(0)


def test_partly_frozen_adapter_is_accepted(member):
    trainer = member.create_trainer()
    for name, parameter in trainer.model.named_parameters():
        parameter.requires_grad_("lora_B" in name)
    trainer.train()
    member.assert_trained_rounds(2)


@pytest.mark.parametrize(("max_steps", "expected_step_count"), [(6, 6), (1000, 100)])
def test_zero_learning_rate_is_refused(member, max_steps, expected_step_count):
    with pytest.raises(InvalidInputError, match=f"{expected_step_count} steps .* learning rate is 0$"):
        member.create_trainer(learning_rate=0.0, max_steps=max_steps, steps_per_round=50).train()
    member.assert_trained_rounds(0)


def test_weight_decay_without_gradients_is_refused(member):
    trainer = member.create_trainer(weight_decay=0.1)
    trainer.compute_loss_func = lambda outputs, labels, num_items_in_batch: 0 * outputs.logits.sum()
    with pytest.raises(InvalidInputError, match="gradients were zero"):
        trainer.train()
    member.assert_trained_rounds(0)


def overflow_first_steps(trainer, step_count):
    trainer.accelerator.scaler = torch.amp.GradScaler("cpu", init_scale=1.0)
    get_trainable_parameters(trainer.model)[0].register_hook(
        lambda gradient: gradient + (torch.inf if trainer.state.global_step < step_count else 0)
    )


def test_training_whose_steps_all_overflow_is_refused(member):
    trainer = member.create_trainer()
    overflow_first_steps(trainer, 2 * STEPS_PER_EPOCH)
    with pytest.raises(InvalidInputError, match="overflow"):
        trainer.train()
    member.assert_trained_rounds(0)


def test_round_is_extended_while_its_steps_overflow(member):
    trainer = member.create_trainer()
    overflow_first_steps(trainer, STEPS_PER_EPOCH + 1)
    trainer.train()
    member.assert_trained_rounds(1)


def test_round_is_extended_while_warmup_has_a_zero_learning_rate(member):
    member.create_trainer(steps_per_round=1, max_steps=4, lr_scheduler_type="linear", warmup_steps=2).train()
    member.assert_trained_rounds(3)


@pytest.mark.parametrize("optimizer_class", [None, LookaheadAdam])
def test_second_call_after_loading_the_best_model_trains_from_the_parent(member, optimizer_class):
    arguments = {"eval_strategy": "epoch", "save_strategy": "epoch", "load_best_model_at_end": True}
    trainer = member.create_trainer(optimizer_class=optimizer_class, metric_for_best_model="age", **arguments)
    trainer.compute_metrics = lambda prediction: {"age": -trainer.state.global_step}
    trainer.train()
    trainer.train()
    member.assert_trained_rounds(4)


@pytest.mark.parametrize(
    ("crash_step", "arguments"),
    [
        (3, {}),
        (STEPS_PER_EPOCH, {}),
        (3, {"steps_per_round": STEPS_PER_EPOCH, "restore_callback_states_from_checkpoint": True}),
    ],
)
def test_resume_from_the_current_parent_submits_the_uninterrupted_update(member, crash_step, arguments):
    uninterrupted = member.create_trainer()
    # It stops after the round's last step, and before the submission.
    crash = TrainerCallback()
    crash.on_optimizer_step = lambda args, state, *arguments, **options: (
        training.raise_crash_error() if state.global_step == STEPS_PER_EPOCH - 1 else None
    )
    uninterrupted.add_callback(crash)
    with pytest.raises(training.CrashError):
        uninterrupted.train()

    member.train_until_crash(crash_step, **arguments)
    member.create_trainer(**arguments).train(resume_from_checkpoint=True)
    member.assert_trained_rounds(2)
    update = member.client.get_update(member.first_round, MEMBER).tensors
    assert compute_distance(update, member.copy_adapter(uninterrupted.model)) < LEARNING_RATE / 1000


def test_resumed_round_submits_the_update_of_a_trainer_without_the_callback(member):
    """The callback seeds every sampler that shuffles, so both Trainers read the rows in sequence."""
    arguments = {"train_sampling_strategy": "sequential"}
    reference = member.create_trainer(num_train_epochs=1, **arguments)
    reference.remove_callback(FedvaultCallback)
    load_adapter_tensors(reference.model, member.client.get_model().tensors)
    reference.train()

    member.train_until_crash(3, **arguments)
    member.create_trainer(**arguments).train(resume_from_checkpoint=True)
    update = member.client.get_update(member.first_round, MEMBER).tensors
    assert compute_distance(update, member.copy_adapter(reference.model)) < LEARNING_RATE / 1000


@pytest.mark.parametrize("steps_per_round", [None, STEPS_PER_EPOCH])
@pytest.mark.parametrize("epoch_count", [1, 2])
def test_resume_from_an_outdated_parent_submits_no_short_round(cluster, member, epoch_count, steps_per_round):
    arguments = {"num_train_epochs": epoch_count, "steps_per_round": steps_per_round}
    member.train_until_crash(3, **arguments)
    complete_round_without_training(cluster)
    resumed = Member(cluster, member.output_directory)
    trainer = resumed.create_trainer(**arguments)
    trainer.train(resume_from_checkpoint=True)
    resumed.assert_trained_rounds(epoch_count - 1)
    assert compute_distance(member.copy_adapter(trainer.model), member.client.get_model().tensors) == 0


def test_checkpoint_without_a_parent_counts_as_outdated(member):
    member.train_until_crash(3)
    path = member.output_directory / "checkpoint-3" / "trainer_state.json"
    state = json.loads(path.read_text())
    state["stateful_callbacks"] = {"TrainerControl": state["stateful_callbacks"]["TrainerControl"]}
    path.write_text(json.dumps(state))
    member.create_trainer().train(resume_from_checkpoint=True)
    member.assert_trained_rounds(1)


def test_step_that_is_far_longer_than_all_others_is_accepted(member):
    trainer = member.create_trainer(num_train_epochs=1)
    trainer.lr_scheduler = torch.optim.lr_scheduler.LambdaLR(
        trainer.create_optimizer(), lambda step: 1000 if step == 2 else 1
    )
    trainer.train()
    assert len(member.compute_distances()) == 1


@pytest.mark.parametrize(("load_best_model_at_end", "expected_round_count"), [(False, 2), (True, 1)])
def test_steps_before_an_early_stop_form_a_round(member, load_best_model_at_end, expected_round_count):
    class StopCallback(TrainerCallback):
        def on_evaluate(self, args, state, control, **options):
            control.should_training_stop = True

    arguments = {"eval_strategy": "epoch", "save_strategy": "epoch", "callbacks": [StopCallback()]}
    member.create_trainer(
        steps_per_round=3, load_best_model_at_end=load_best_model_at_end, **arguments
    ).train()
    member.assert_trained_rounds(expected_round_count)


def test_resume_of_a_finished_run_submits_nothing(member):
    arguments = {"steps_per_round": 3, "max_steps": 3, "save_strategy": "steps"}
    member.create_trainer(**arguments).train()
    member.create_trainer(**arguments).train(resume_from_checkpoint=True)
    member.assert_trained_rounds(1)


@pytest.mark.parametrize("optimizer_name", ["adamw_torch", "sgd"])
def test_repeated_steps_after_rounds_without_a_model_are_accepted(create_cluster, tmp_path, optimizer_name):
    """Each step leads back to the previous update, as a step of a stale copy would."""
    cluster = create_cluster()
    parent = cluster.get_client().get_model()

    class OutOfRangePeersCallback(TrainerCallback):
        def on_step_begin(self, args, state, control, **options):
            update = {name: values + 1000 for name, values in parent.tensors.items()}
            for peer in cluster.members[1:]:
                cluster.get_client(peer).submit_update(update, state.global_step + 1, skip_checks=True)

    arguments = {"optim": optimizer_name, "num_train_epochs": 3, "per_device_train_batch_size": 8}
    Member(cluster, tmp_path).create_trainer(callbacks=[OutOfRangePeersCallback()], **arguments).train()
    model = cluster.get_client().get_model()
    assert (model.fingerprint, model.next_round) == (parent.fingerprint, 4)
