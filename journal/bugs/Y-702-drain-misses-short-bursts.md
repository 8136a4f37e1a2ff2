# Y-702 A drain can miss a queue that delivers only in short bursts

Status: open.

- **How it shows.** A correct queue that delivers for 0.5 s in every 2.5 s is not drained, so its run is `invalid`.
- **Cause.** A drain asks for its probes about once a second, and more rarely while it sends fillers. In the test it asked 12 times in 13 s, and never within a burst.
- **Untried.** Asking more often while the fillers keep their pace, or at irregular times.
- **Test.** `known_bug_y_702_a_slow_queue_that_delivers_in_bursts_is_drained` in `driver`. It was written for [Y-506](Y-506-fillers-held-back-by-a-partition.md), and fails with and without that fix.
