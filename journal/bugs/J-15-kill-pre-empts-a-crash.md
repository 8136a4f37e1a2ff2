# J-15 A kill can come just before a crash, or just as it begins

Status: cannot be fixed.

A review of the journal listed two cases, from [D-627](D-627-kill-during-a-core-dump.md) and [D-484](D-484-crash-point-at-a-panic-message.md).

**An abort between init's last look and its kill.** Init looks at every process just before a kill ([J-5](J-5-helper-abort-passes.md)), so each abort before that look is reported. Had the kill come at the instant of the look, which is as valid a time for it,
the later abort would never have happened, and the result would be the same. To count it would blame a helper that aborts because the kill, which Linux sends to one process at a time, has taken its peer. `as_root_a_helper_may_abort_as_a_kill_takes_its_peer` has such a store.

**A crash point that pre-empts a crash.** Take two stores that do the same up to the event. One would exit 1 ms later, and the other loses data only if it is killed within that 1 ms. Nothing tells them apart when the tester must decide. Two fixes of D-484 put the kill off, and each gave the second store an unearned pass.
