# 1320. Copies of the weights in optimizer wrappers

**Found by** a model that tested the integrations with published Lookahead optimizers.

**Symptom.** Certified updates undid the other members' change. With Flower, the first update after a rollback had 32% of the abandoned models' change.

**Causes.**

- Only the outermost `optimizer.state` moved to each parent, and only its direct entries. Copies in an inner optimizer's state, in `param_groups` or in nested entries were accepted and stayed behind.
- Flower found optimizers by torch's step hook, which omits a wrapper that does not call `Optimizer.__init__`.
- Flower searched for copies after the weights had been replaced, so it missed those that were over 25% away.

**Fix.** Every entry of every wrapped optimizer's `state[parameter]` moves. Copies anywhere else are refused. Flower finds wrappers among the process's objects, prepares them
at the first forward pass, and remembers the keys that it found during training. It clears a loaded state that has entries which it has not observed, except those of Adam and SGD.
It refuses tensors outside the state unless they are zeros or the received weights, so an optimizer that each call creates still works.

The search uses `gc.get_referrers`. `gc.get_objects` also returns tuples that other threads are filling.

**Test.** `tests/integrations/test_optimizer_copies.py`.

**Cost.** Each search takes about 0.1 s of CPU time, and a Flower call has up to three for one optimizer. A restarted Flower client loses a stored state with unobserved entries.

**Not detected.** A flattened copy, and with Flower an optimizer of master weights, or one that neither wraps a torch optimizer nor derives from it.
