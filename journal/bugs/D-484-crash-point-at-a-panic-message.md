# D-484 A crash point fired at the store's panic message, and the crash passed as a planned kill

Status: fixed.

A tester of the faults found it, with a crash point at `log: *`, which the search draws too. The store printed "panic: lease expired", and would have exited some milliseconds later. Init read the line first and killed it, and the run passed.
Init reaps before it reads lines, but that helps only if the process has already ended.

A kill or a power loss at a line with a fatal word, or within 200 ms after one, is now put off for 1 s. It is dropped if the store stops or the trigger is disarmed meanwhile. Every other line fires at once, and so do
a line at the level of a warning or below and the Java exception under it, which Kafka and ZooKeeper log all the time.

The tests are `a_crash_point_does_not_hide_the_crash_whose_message_it_matches` and `a_crash_point_fires_after_a_fatal_message_that_the_store_survives`, in `sandbox/tests/faults/lines.rs`, and
`only_a_kill_at_a_fatal_message_or_its_dump_is_put_off`.

A crash point at a fatal message that the store survives, such as PostgreSQL's `FATAL`, is 1 s late, or is not reached in a shorter step. Init can't know that a process is about to exit, so a crash point still hides a crash that has none of
these words, that takes over 1 s, or that makes the awaited file operation on its way out, as any kill at that moment would.
