# 1421. Optimizers that the Flower integration crashed or slowed

**Found by** a model that tested the fixes of the integrations.

**A constructor before the load.** A Lookahead that was constructed before the arrays were loaded had an unknown entry, so its state was cleared, and its step crashed.
If the other entries show that it has taken no step, one unknown entry now moves to the received weights, or stays if it is a constant, as in Adagrad.
A wrapper of SGD without momentum shows nothing, and is still cleared with a warning that names the remedy. Test: `test_state_of_a_constructor_that_precedes_the_load_is_kept`.

**A rollback.** The hook that clears the state ran before the one that moves the copies, so it did not recognize them and deleted them. The order is now reversed.
Test: `test_hooked_wrapper_of_a_new_process_keeps_its_copies_after_a_rollback`.

**One optimizer for each parameter.** Each first step searched the heap, and each step searched all optimizers, so a client with 224 optimizers missed its round.
One search now prepares all optimizers, and a step searches only its own. Test: `test_heap_search_count_does_not_grow_with_the_optimizer_count`.

**Cost.** An optimizer of the adapter that takes no step in a call is prepared too.
