# L-803 A class of request that hangs could be `invalid` in place of a store failure

Status: fixed.

- **Found by** the cheat `obligations/hung-deletes`. A store whose deletes hang after a restart got "that could be chance, since other requests too succeeded only after many tries", on 3 simulated seeds of 4. It did not pass.
- **Causes.** [K-205](K-205-refused-class-looks-like-chance.md)'s fix leaves a class's own failures out of the tries that other keys needed. But a call was given its class only once it had failed, and in the wait of a whole node never.
  And a probe that was sent a millisecond before a success counted as a failed try.
- **Fix.** A probe has its classes from when it is sent. One that is unanswered and under 250 ms old at a success is not counted (`driver/src/availability/waits/stretch.rs`).
- **Not chosen.** More probes for an owed class, since each that hangs holds a worker. Counting only known failures, since a store that hangs at random would then look like one that fails a class.
- **Tests.** That cheat, `the_wait_of_a_node_reports_the_classes_of_the_writes_that_still_hang` and `a_probe_that_has_had_no_time_to_be_answered_is_no_try`.
