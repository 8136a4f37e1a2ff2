# R-1 A large damaged reply ended its driver, and the run passed

Status: fixed. Also reported as C-3.

A store returned one list of large values that were all zero bytes. Each value was limited to 1 MiB, but escaping makes four bytes of one, and nothing limited the reply. It overflowed a frame of 8 MiB, the driver exited,
and the read became an unknown outcome of a driver that had been replaced.

`record::fit` now gives each reply a budget. Its first damaged value is kept whole, the others share 256 KiB, and each keeps at least 32 characters. A cut value is still one that nobody wrote, so the violation stands.
A payload that `keep_payloads` keeps is cut at 1 MiB. A reply that is still over 6 MiB, which takes over 100,000 values, is a [client failure](C-2-undecodable-value.md), and rules out a pass.

Tests: `a_damaged_reply_that_is_larger_than_a_frame_is_recorded_as_damaged` and `a_reply_that_no_frame_can_hold_is_committed_as_lost`.
The cost is one more pass over each list and each reply of a group model.
