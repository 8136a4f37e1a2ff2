# D-823 `faultline-verify` refused a right aborted read whose writer sent one value to two keys

Status: fixed.

Cause: a minimal witness may keep the only writer of a value that was read. The verifier counted writes, not writers, so it called that transaction needless.

Test: `an_aborted_read_is_confirmed_although_its_writer_sent_that_value_to_two_keys`.
