# B-303 A node that restarted during `converges_within` was read too soon

Status: fixed.

- **Found by** an independent test of the models.
- **How it showed.** A correct store that caught up in 4 s of an allowed 6 s got `divergence`, 3 times of 3, if a node was killed or exited during the wait.
- **Cause.** Only a failed settled read began the wait again, and none is made during the wait.
- **Fix and cost.** As for [B-313](B-313-refusals-extend-converges-within.md).
- **Test.** `a_restart_begins_the_time_again_even_if_no_read_failed` in `driver/src/settling.rs`.
