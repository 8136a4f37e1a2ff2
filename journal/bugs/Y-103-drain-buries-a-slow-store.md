# Y-103 The FIFO drain's own timeouts excused a lost message

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** A store that served 150 op/s, three times the plan's rate, dropped an acknowledged message in a run with no fault. With 600 workers it passed, since thousands of the drain's dequeues had timed out. With 24 it was a violation.
- **Cause.** The drain sent a dequeue for every worker at once, however slowly the store answered. Each one that timed out could explain a loss.
- **Fix.** Each node has a window, which starts at 2 and follows the delay of its answers (`driver/src/queues/drain/windows.rs`). The final reads' window would not do, since it shrinks only after the first timeouts.
  The drain's limits also [run slowly on a starved machine](../starved-time.md), which is the drain's part of X-812.
- **Test.** `a_fifo_drain_does_not_send_a_slow_store_so_much_that_its_dequeues_time_out`.
- **Cost.** Each sweep of a new drain takes a few round trips to reach its full pace. A follower that hangs at dequeues gets two at a time. Neither was measured at full size.
