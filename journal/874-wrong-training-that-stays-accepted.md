# 874. Wrong training that stays accepted

**Found by** a model that tested the trainers. Each case has an expected failure in `tests/integrations/test_known_issues.py`.

| Case | Why it stays |
| --- | --- |
| A mapping of tensors that was trained with another `lora_alpha` | No fix exists: the same bytes can be a correct update. A `PeftModel` or a directory is checked. |
| An optimizer hook that moves the weights toward an earlier copy | No exact check exists: it is an optimizer's step like any other. The threshold of 0.2 refused correct training. |
| A quantized base whose weights were changed in memory | A fix is possible for each quantizer, by comparing with a quantized copy of the checkpoint's rows. It is not tried yet. |
| A Trainer of a `torch.compile`d model cannot resume | Transformers fails before any callback runs, also without one. `TrainingArguments(torch_compile=True)` resumes. |

A Flower client that trains on another thread is refused unless it passes `allow_unchecked_model`.
