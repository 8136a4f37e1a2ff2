# W-23 A store that refused its slow requests met its limit on latency

Status: fixed.

A review of the design found it. A toy store held one request in 20 for 400 ms and then refused it, and passed "98% within 200 ms". The limit left out every failed operation.

An operation that the checkers read has no end unless it succeeded, and its two cache lines have no byte to spare. So each driver logs its slow refusals, at most once a second for reads and for writes
(`driver/src/delays.rs`), and the verdict counts those outside faults as slow. A refusal within the limit is still left out. It is an answer in time, and `store.min_success` limits how many there may be.

The tests are `as_root_a_slow_refusal_counts_against_the_latency`, whose run passed without the fix, and "Slow refusals count" and the case after it in the golden `availability/objectives.txt`.

Cost: a run of an earlier version has no such events, so `faultline check` judges it as before.
