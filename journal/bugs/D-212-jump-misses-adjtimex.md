# D-212 A clock jump was confirmed although the time that `adjtimex` gave the store never moved

Status: fixed.

A store that drops writes when its clock goes back passed if it read the time with `ntp_gettime`. A hybrid clock may do that, to get the error bound with the time. The cause is that of [N-26](N-26-raw-gettimeofday.md): the filter did not trap the call.

Init now answers an `adjtimex` or `clock_adjtime` that only reads, with the host's state of NTP and the node's time. In a plan with a clock fault each such call costs a trap.

The test is `a_jump_moves_every_wall_clock_that_is_read_by_a_system_call` in `sandbox/tests/faults/shim.rs`.
