"""A Flower client of the tiny model that trains with any optimizer."""

import torch
from flwr.client import NumPyClient

from fedvault.adapters.peft_models import get_adapter_parameters, load_adapter_tensors
from fedvault.integrations.flower import run_flower_client
from tests.cluster.harness import TIMEOUT
from tests.integrations import training
from tests.integrations.trainers import copy_adapter

LEARNING_RATE, STEP_COUNT = 1e-4, 4
# Adam moves an element by about LEARNING_RATE in each step. The peers move it by about 0.02 in each round.
MAX_DISTANCE = 20 * LEARNING_RATE


class StandaloneOptimizer:
    """Sign descent, averaged with its own copy of the weights, without any torch optimizer."""

    def __init__(self, parameters):
        self.parameters, self.copies = parameters, {}

    def zero_grad(self):
        for parameter in self.parameters:
            parameter.grad = None

    @torch.no_grad()
    def step(self):
        for parameter in self.parameters:
            copy = self.copies.setdefault(parameter, parameter.detach().clone())
            parameter.copy_(copy.lerp_(parameter - LEARNING_RATE * parameter.grad.sign(), 0.5))


class MaskedOptimizer(torch.optim.Optimizer):
    """SGD with momentum. Its constructor creates masks and a counter in the state, as that of SPAM does."""

    def __init__(self, parameters):
        super().__init__(parameters, {"lr": LEARNING_RATE})
        self.state |= {parameter: {"mask": torch.rand_like(parameter) < 0.5} for parameter in parameters} | {
            "step_number": 1
        }

    def load_state_dict(self, state_dict):
        """torch converts each tensor to its parameter's dtype."""
        super().load_state_dict(state_dict)
        for parameter in self.param_groups[0]["params"]:
            self.state[parameter]["mask"] = self.state[parameter]["mask"].bool()

    @torch.no_grad()
    def step(self, closure=None):
        for parameter in self.param_groups[0]["params"]:
            entries = self.state[parameter]
            moment = entries.setdefault("moment", torch.zeros_like(parameter)).lerp_(parameter.grad, 0.1)
            parameter.sub_(LEARNING_RATE * entries["mask"] * moment.sign())
        self.state["step_number"] += 1


class WrapperClient(NumPyClient):
    """With `is_kept`, one optimizer trains all rounds. Otherwise each call creates one, which stays alive."""

    def __init__(self, task, create_optimizer, is_kept=True):
        self.task, self.model = task, training.load_tiny_model()
        self.names = list(copy_adapter(self.model, task.spec))
        self.create_optimizer = lambda: create_optimizer(get_adapter_parameters(self.model))
        self.optimizer, self.used_optimizers = self.create_optimizer() if is_kept else None, []

    def fit(self, parameters, config):
        load_adapter_tensors(self.model, dict(zip(self.names, parameters, strict=True)))
        optimizer = self.optimizer or self.create_optimizer()
        self.used_optimizers.append(optimizer)
        for _ in range(STEP_COUNT):
            rows = torch.randint(8, (2, 8))
            optimizer.zero_grad()
            self.model(input_ids=rows, labels=rows).loss.backward()
            optimizer.step()
        return list(copy_adapter(self.model, self.task.spec).values()), 1, {}

    def run_rounds(self, last_round=None, **options):
        options |= {"task": self.task.name, "last_round": last_round, "timeout": TIMEOUT}
        run_flower_client(self, self.task.home, tensor_names=self.names, **options)


class DistillingClient(WrapperClient):
    """Runs a teacher with the received weights first, without torch.no_grad."""

    def __init__(self, task, create_optimizer, is_teacher_frozen=True):
        super().__init__(task, create_optimizer)
        self.teacher = training.load_tiny_model()
        if is_teacher_frozen:
            self.teacher.requires_grad_(False)

    def fit(self, parameters, config):
        load_adapter_tensors(self.teacher, dict(zip(self.names, parameters, strict=True)))
        self.teacher(input_ids=torch.arange(8)[None])
        return super().fit(parameters, config)
