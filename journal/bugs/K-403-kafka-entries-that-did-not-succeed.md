# K-403 What a Kafka `:fail`, `:info` or seek implies was dropped

Status: fixed.

Four wrong passes had one cause: the reader looked only at `:ok` results, and knew a position either exactly or not at all.

- An aborted poll erased the consumer's position, so one that was not rewound skipped messages unseen.
- An `:info` send's offset was ignored, so a value at two offsets passed.
- A poll after `:seek-to-beginning?` did not have to begin at offset 0.
- The values in a `:fail` or `:info` poll, and in a drain that was cut short, were ignored even if nobody wrote them.

A position is now a range of offsets, which each outcome narrows or widens. Jepsen keeps the position after an `:info` too. Here the consumer may have moved on, since its transaction may have committed.
An `:info` send's offset counts only once one of the operation's messages was polled, since an aborted transaction is given offsets too.

Tests: `analysis/tests/other_tools/kafka.rs` has a correct consumer and four faulty ones, on 300 seeds each. `what_a_drain_received_before_it_timed_out_is_checked` has the drains.
