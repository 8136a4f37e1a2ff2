# G-187 An unknown blind write excused later losses although its transaction had been read

Status: fixed.

An independent test of the fix of [G-124](G-124-unknown-blind-write-excuses-losses.md) found it. The read was of another key of that transaction. A read of any of its values ends it.

Test: `an_unknown_blind_write_that_was_read_excuses_no_later_loss`, whose new case failed before the fix.
