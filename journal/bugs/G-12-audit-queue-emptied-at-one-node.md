# G-12 A FIFO audit queue's final read stayed at one node

Status: fixed.

- **Found by** an independent test of the core.
- **How it showed.** A store whose other nodes would deliver an audit queue's last message again passed 2 times of 2. Each queue was asked at 1 node of 3.
- **Cause.** Audit queues had a final read of their own, which ended at the first answer of "empty".
- **Fix.** That code is deleted, and the drain sweeps audit queues like any other. They still get one dequeue at a time, since concurrent ones would hide a wrong order. Each answer of "empty" that a sweep needs counts as progress, since a sweep of many queues may outlast `final_reads_timeout`.
- **Test.** `an_audit_queue_is_drained_at_every_node_one_dequeue_at_a_time` in `driver/tests/driver/final_reads.rs`, with that of [B-102](B-102-emptied-queue-never-read-again.md).
- **Cost.** As for B-102.
