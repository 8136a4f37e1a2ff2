# A-4 An exit at an injected `EIO` was a crash if the error came over 10 s after the heal

Status: fixed.

A failed sync is reported once to each open file, at its next sync. A checkpointer with its own descriptor got it 14 s after the heal, stopped the store, and was blamed.

The grace ran from the heal, since init reported only whether the store had had an error. The disk now says when it delivered the last one, and the grace runs from the heal or the delivery, whichever is later.

The tests are `as_root_an_exit_dates_its_disk_error_by_the_delivery` in `sandbox/tests/faults/lifecycle.rs`, and the checkpointer's case in `verdict/tests/golden/scripts/attribution/exposure.txt`.
