# 1545. Masks and counters of a constructor

Revises [1321](1321-state-that-a-constructor-creates.md). **Found by** a model that tested the integrations.

**Symptom.** Once the consortium had had a rollback, SPAM and SaRA of `pytorch_optimizer` crashed in their first step, in every new process.

**Cause.** Their constructors put boolean masks and counters into the state. `clear_state` took those for training, and deleted them.

**Fix.** A state stays if it has only those besides zeros and copies of the weights. Test: `test_new_process_keeps_the_masks_and_counters_of_a_constructor`.

**Measured.** Each of the 116 optimizers from `pytorch_optimizer` 4.1.2 and `madgrad` 1.3 that trained a two-layer model now gives the same result whether or not its new state is cleared.
A reported crash of MADGRAD did not occur with either package, in either integration.

**Cost.** None.

**Open.** A state that also has moments is deleted whole, so SPAM and SaRA still crash in a running script or after a resume. So does SGDSaI of `pytorch_optimizer` 3.8.0.
Keeping only the masks and counters would break an optimizer that creates them with its moments whenever the state is empty. The expected failure is
`test_optimizer_whose_constructor_creates_its_state_continues_after_a_rollback`.
