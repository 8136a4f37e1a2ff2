# W-71 The final reads swamped a slow node

Status: fixed.

- **Found by** a trial on a fleet. Reads of one node kept timing out for 30 s, and a correct run was `invalid`.
- **Cause.** A node goes on serving reads that have timed out. They were sent faster than it served them, so none was answered in time again.
- **Fix.** The reads of registers and lists have a window for each node. A timeout halves it, down to 2, and each answer adds a quarter.
- **Test.** `the_final_reads_slow_down_for_a_node_that_they_overload`, which failed before the fix.
- **Cost.** A silent node gets fewer reads. Group models and drains have no such window.
