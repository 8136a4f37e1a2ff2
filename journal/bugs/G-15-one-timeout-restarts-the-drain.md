# G-15 One unknown dequeue began the sweep of every queue again

Status: fixed.

- **Found by** an independent test of the core.
- **How it showed.** A correct FIFO store with 300 queues, which timed out 1% of its requests, was `invalid` 2 times of 2.
- **Cause.** The drain needed two sweeps in a row with no unknown outcome in any queue.
- **Fix.** Each queue needs two clean sweeps of its own, and only the others are swept again.
- **Test.** `many_queues_are_drained_although_every_sweep_of_them_all_has_an_unknown_dequeue` in `driver/tests/driver/final_reads.rs`.
- **Cost.** None.
