"""Simplex consensus as a state machine: input events in, effects out. Pure.

The validator process and the simulator both call `Replica.handle_events`, and execute the effects that it
returns, in order. `simplex` has the voting rules, `pool` the order of records in a block, `closing` the votes
that close a round, and `restart` the rules for a validator that has lost its disk. With n validators, f =
(n - 1) // 3 may be faulty, and a quorum is q = n - f.
"""
