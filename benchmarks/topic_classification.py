"""A real fine-tuning task for members of unequal sizes: the topic of a text of Debian's `fortunes`."""

from dataclasses import dataclass
from pathlib import Path

import torch
from peft import LoraConfig, get_peft_model
from transformers import AutoModelForSequenceClassification, AutoTokenizer

TEXT_DIRECTORY = Path("/usr/share/games/fortunes")
TOKEN_COUNT, HELD_OUT_COUNT, TRAINED_LAYER_COUNT = 20, 600, 2


@dataclass(frozen=True)
class Scenario:
    """`topic_skew` is the standard deviation of the logarithm of a member's preference for a topic."""

    sizes: tuple[int, ...]
    base_model: str = "sentence-transformers/all-MiniLM-L6-v2"
    topics: str = "computers definitions men-women people politics science songs-poems work"
    learning_rate: float = 1e-3
    topic_skew: float = 0.0


_VALIDATION = {
    "base_model": "intfloat/e5-small-v2",
    "topics": "art drugs education food humorists knghtbrd law linux literature "
    "perl sports startrek wisdom zippy",
}
SCENARIOS = {
    "three": Scenario((1200, 120, 80)),
    # Zipf's law: the largest member has 20 times the examples of the median one.
    "forty": Scenario(tuple(640 // rank for rank in range(1, 41))),
    # These two were first run after the rule was fixed.
    "skewed": Scenario((700, 500, 90, 60, 40, 30, 24, 16), learning_rate=5e-4, topic_skew=1.5, **_VALIDATION),
    "dominant": Scenario((1500, 60, 40, 30, 20), learning_rate=2e-4, **_VALIDATION),
}


def create_model(scenario, seed):
    """Return a PeftModel with LoRA in the last layers, and a trained classifier."""
    torch.manual_seed(seed)
    base_model = AutoModelForSequenceClassification.from_pretrained(
        scenario.base_model,
        num_labels=len(scenario.topics.split()),
        hidden_dropout_prob=0.0,
        attention_probs_dropout_prob=0.0,
    )
    layers = list(range(base_model.config.num_hidden_layers))[-TRAINED_LAYER_COUNT:]
    return get_peft_model(base_model, LoraConfig(task_type="SEQ_CLS", layers_to_transform=layers))


def read_examples(scenario):
    """Return the tokens and the labels of the texts that need no padding."""
    tokenizer, labels = AutoTokenizer.from_pretrained(scenario.base_model), {}
    for label, topic in enumerate(scenario.topics.split()):
        texts = (TEXT_DIRECTORY / topic).read_text(errors="ignore").split("\n%\n")
        rows = tokenizer(texts, truncation=True, max_length=TOKEN_COUNT).input_ids
        labels |= {tuple(row): label for row in rows if len(row) == TOKEN_COUNT}
    return torch.tensor(list(labels)), torch.tensor(list(labels.values()))


def split_examples(scenario, labels, seed):
    """Return the indexes of the held-out examples, and those of each member."""
    generator = torch.Generator().manual_seed(seed)
    is_unused, parts = torch.ones(len(labels)), []
    for size, skew in [(HELD_OUT_COUNT, 0.0), *((size, scenario.topic_skew) for size in scenario.sizes)]:
        preferences = (skew * torch.randn(int(labels.max()) + 1, generator=generator)).exp()
        assert size <= is_unused.sum(), f"{len(labels)} examples are too few for sizes={scenario.sizes}"
        parts.append(torch.multinomial(is_unused * preferences[labels], size, generator=generator))
        is_unused[parts[-1]] = 0
    return parts[0], parts[1:]
