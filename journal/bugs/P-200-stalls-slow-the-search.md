# P-200 Stalled threads cost a simulated hunt a third of its episodes

Status: fixed.

During a `thread-stall`, each call of a process paid for two more breakpoints at atomic instructions with several callers. Go's runtime has little else, and its reads of the clock counted as calls.
A hunt of a Go store then spent about 30% of its CPU on signals, and caught the three-node development bugs two thirds as fast.

The budget is now by virtual time, and at most three nodes stall in an episode. [The journal](../thread-stalls.md#what-stalls-cost) has the options.
The tests are `stalls_cost_a_busy_process_far_fewer_signals_than_it_makes_calls` and `threads_are_stalled_on_at_most_three_of_an_episodes_roles`.
