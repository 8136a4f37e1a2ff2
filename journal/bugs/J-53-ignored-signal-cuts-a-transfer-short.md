# J-53 A lone ignored signal cut a traced store's transfer short, with no deviation recorded

Status: fixed.

A review of the journal found it (also W-63). Linux wakes a traced thread even for a signal that it ignores, such as a child's SIGCHLD. Init finishes a plain write afterwards, but not `sendfile`, `splice`, `recvmsg` with `MSG_WAITALL`, or a transfer with a timeout.

**The transfers are settled.** At such a signal's stop, init records a deviation if a blocking transfer has ended early (`sandbox/src/inside/short_write.rs`). A later crash or hang of that process is then inconclusive.
The test is `as_root_a_transfer_that_an_ignored_signal_cuts_short_is_a_deviation` in `sandbox/tests/faults/traced.rs`, which failed before the fix. Its cost is that an unrelated crash of that process is `invalid` too.

**A second fix** covers a wait that fails with `EINTR` because another thread takes the signal as it changes its mask. The woken thread never stops, but the taker's registers show the call that it has come from.
Init records a deviation if that call makes Linux look for the process's signals, and some other thread does not block this one (`sandbox/src/inside/woken.rs`).
The test is `as_root_a_signal_that_is_taken_at_a_change_of_mask_ends_no_wait_unreported`, and its control is `as_root_a_signal_that_every_other_thread_blocks_is_no_deviation`.

The `EINTR` itself remains, and [D-331](D-331-ignored-signal-taken-by-another-thread.md) has the failed attempts to remove it. Cost: init can't tell whether the woken thread's call failed, so a later failure of a store that retried is `invalid` too.
