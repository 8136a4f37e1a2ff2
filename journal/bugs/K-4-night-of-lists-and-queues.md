# K-4 The live checkers could not get through a night of lists or queues

Status: fixed.

At 864 million operations one checker of three needed 7.4 GiB for lists, and 4.7 GiB for FIFO queues with a mix of 52 to 48, where it also fell behind for good. An at-least-once night always ended `unknown`.

There were four causes, each with its own fix:

- Every retired list was kept. The verifier now replays a list as its length and a chained 128-bit hash, and compares each read with that.
- Operations that are not yet placed were kept at 112 bytes each. Those of lists and queues are now packed into about 40, and a long backlog is checked again only once it has grown by a quarter.
- A mix with more enqueues than dequeues made a backlog without bound. The drivers now turn an enqueue into a dequeue once a queue holds 32,768 messages, or all of them 8 million.
- An at-least-once queue was checked whole, and seven of a night's keys exceed `key_memory`. Each message is legal or not by itself, so such a queue is now checked in parts.

[The measurements](../checking-live.md#a-nights-memory) are of a synthetic night at 1/500 and 1/50 of its size, between which the memory for each operation is flat. At 1/50, the slowest case checked 432 s of load in 32 s.
No whole night was run, and an at-least-once night's final check was not timed.

Costs: a list's pass now rests on a hash, as the count of certified operations already did. A violation behind a long backlog is found later. A long run's mix can have fewer enqueues than the plan says.
The tolerated reorderings and early nulls of a queue with over a million operations are lower bounds.

Tests: `analysis/tests/night_memory.rs`, which also plants a violation; `an_at_least_once_queue_is_decided_however_long_it_is` and `a_list_that_changes_an_old_value_is_caught` in `analysis/tests/long_runs.rs`;
`following_and_checking_whole_agree_behind_a_long_backlog`; and the driver's `queues_stop_growing_under_a_mix_with_more_enqueues_than_dequeues`.
