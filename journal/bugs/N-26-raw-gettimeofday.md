# N-26 A clock jump was confirmed although the store's wall clock never moved

Status: fixed.

A store that drops writes when its clock goes back passed if it read the time by a raw `gettimeofday`, and got a violation if it used the vDSO. Its reads of the monotonic clock confirmed the jump. The filter trapped only `clock_gettime(CLOCK_REALTIME)`.

Init now also answers `gettimeofday`, `time`, and `clock_gettime` of the coarse and TAI clocks. The filter leaves a 32-bit program's calls alone, since the same numbers mean other calls there. Such a program already makes the fault unconfirmed.

The test is `a_jump_moves_every_wall_clock_that_is_read_by_a_system_call` in `sandbox/tests/faults/shim.rs`. In a plan with a clock fault, each of these raw calls now costs a trap of about 9 µs.
