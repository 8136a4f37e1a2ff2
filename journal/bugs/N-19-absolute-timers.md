# N-19 Under `clock-rate`, absolute timers fired before their time

Status: fixed.

On a clock at -10%, a `timerfd` that was set 100 ms ahead soon fired over 90 ms early, and a store that asserted otherwise was blamed for aborting. The deadline went to the kernel unchanged, so it was wrong by the clock's whole offset. During a jump, a timer on the wall clock was wrong by the whole jump.

`timerfd_settime` and `timer_settime` are now trapped when the deadline is absolute. Init reads the timer's clock from `/proc`, and converts the deadline as it does a wait's. A deadline of 0 still disarms the timer. A timer's interval stays in true time, as short timeouts do, since a converted one would outlast the heal.

The test is `a_timer_fires_at_its_deadline_by_the_nodes_clock` in `sandbox/tests/faults/shim.rs`, with no shim as its control. In a plan with a clock fault, each such call costs a trap of about 9 µs. A POSIX timer's clock is in `/proc` only on a kernel with `CONFIG_CHECKPOINT_RESTORE`, as the major distributions have.
