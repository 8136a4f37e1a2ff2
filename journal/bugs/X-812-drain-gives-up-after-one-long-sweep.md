# X-812 A drain gave up on a slow node after one long sweep

Status: fixed, for the causes that reading found. The run at full size has not been repeated.

- **Found by** an independent tester, with 90 minutes of the nightly FIFO plan on 25 one-core machines. After 12 minutes the drain gave up, since "for 30s, dequeues kept delivering the same messages, or kept having an unknown outcome". One node's machine had lost half of its CPU time.
- **Causes.**
  1. A sweep that lasted for the whole limit, and left as many queues unclean as before, ended the drain. One stall of a node does that.
  2. Every dequeue had 1 s, so a node that took longer never answered.
  3. A failed dequeue's retry waited behind every audit queue that was delivering, so the store's limit could run out with hardly a try.
- **Fix.** The drain gives up only after five such sweeps in a row. [A slow node's timeout grows](../ending.md#timeouts). Retries no longer share their turns with the audit queues.
- **Tests.** `a_drain_goes_on_after_a_few_long_sweeps_that_stalls_have_left_unclean` and `a_node_that_is_slower_than_the_shortest_timeout_gets_its_final_reads_and_its_drain` in `driver`. The third cause has none.
- **Cost.** A store whose sweeps are all long and unclean is given up after five of them, and not after one.
