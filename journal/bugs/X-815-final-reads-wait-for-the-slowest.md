# X-815 The final reads and the drain all waited for the slowest node

Status: open, in part. After 20 minutes of load the phase [now takes 72 to 83 s](../where-the-time-goes.md#the-table). A night's has not been timed.

- **Found by** an independent tester, with 90 minutes of the nightly plans on 25 one-core machines. The final reads took 14 minutes and the FIFO drain 12, against a goal of 5 for a load four times as long.
- **Causes, fix and measurements.** See [the journal](../ending.md).
- **Tests.** In `driver`: `a_slow_node_gets_a_deep_pipeline_of_reads_or_of_dequeues_of_empty_queues`, `a_driver_that_is_lost_midway_leaves_no_final_read_before_every_replica_has_answered` and `a_final_read_that_hangs_for_longer_than_the_loads_timeout_is_one_unbroken_wait`. In `controller`: `every_key_is_read_once_and_a_slow_driver_reads_few`.
- **Cost.** A request that a store ignores may now take 7.5 s to time out, and not 1 s. A silent node is given up after up to 37.5 s, and not 31.
