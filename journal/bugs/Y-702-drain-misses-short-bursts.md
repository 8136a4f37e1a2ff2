# Y-702 A drain could miss a queue that delivers only in short bursts

Status: fixed.

- **Found by** a test that was written for [Y-506](Y-506-fillers-held-back-by-a-partition.md).
- **How it showed.** A correct queue that delivers for 0.5 s in every 2.5 s was not drained, so its run was `invalid`.
- **Cause.** A drain asked for its probes about once a second, and more rarely while it sent fillers. In the test it asked 12 times in 13 s, and never within a burst.
- **Fix.** It pauses for at most 200 ms between sweeps, while the fillers keep their pace. A batch of fillers is interrupted for a sweep after 200 ms, or after twice the time that such a sweep takes.
- **Test.** `a_slow_queue_that_delivers_in_bursts_is_drained` in `driver`.
- **Cost.** Up to five times the dequeues while a probe is late. A burst of under 200 ms can still be missed.
- **A changed test.** `a_reply_that_is_lost_after_the_canaries_gets_new_canaries` counts the fillers for a late redelivery. It now sees three batches, and saw six.
