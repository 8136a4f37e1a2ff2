# D-134 Under `clock-rate` a timer's interval, `alarm` and the timeouts of sockets and `io_uring` end early by the node's clock, and a store can be blamed if that stops a process other than its server, or hangs it

Status: fixed, in that init [records a deviation](../deviations.md) and a crash or hang after it is inconclusive. The behaviour itself remains. The test is `a_timer_on_a_slow_clock_repeats_no_sooner_than_its_interval_unless_that_is_reported` in `sandbox/tests/faults/shim.rs`. The rest of this page is from before that.

On a clock that ran 50% slow, a `select` with a timeout of 1 s returned when that clock had moved by less. Linux never ends a wait early. Only deadlines, sleeps of 1 ms or more and polls of over 100 ms were converted.

The timeouts of `select`, `pselect6`, `ppoll`, `epoll_pwait2`, `sigtimedwait`, `semtimedop`, `io_getevents`, `io_pgetevents` and a relative `futex` are now converted too, and so is the time left that the first three write back. On a slow clock no wait is too short for that. One that needs at most 50 µs more is only held in its trap for that long. On a fast clock a short wait is still left to end late, which Linux allows.

The tests are `a_select_on_a_slow_clock_lasts_as_long_as_its_timeout`, `every_wait_lasts_as_long_as_its_timeout_however_short` and `a_select_is_told_its_time_left_by_the_nodes_clock` in `sandbox/tests/faults/shim.rs`, with no shim as their control. In a plan with `clock-rate`, each turn of an event loop that has a timeout now costs [a trap, and a conversion while the clock is slow](../node-clocks.md#which-waits-are-converted). Erlang's schedulers make thousands of timed `futex` waits a second, so three RabbitMQ nodes on three cores take about 78 s to start in such a plan, where they took 40 to 50 s. Such a plan may need a longer `ready.start`.

What is left is the times that the kernel keeps: a timer's interval, `alarm` and `setitimer`, a socket's timeouts, and those of `io_uring`. A converted interval or socket option would be read back wrong, and would have to be set again at each change of rate and at the end of each slew. Init [can't move a ring's timeout](D-436-deadline-in-a-ring.md) once the kernel has it.

An attempt scaled a `timerfd`'s interval, and set it again at each change of rate. That passed the test below, but broke two other guarantees. The store read back twice its interval. And setting a timer discards its unread expirations, so among frequent changes a store counted 259 ticks of 300. `alarm`, `setitimer` and the sockets were not converted. They would be read back wrong too, and a program that checks one by the wall clock, as PostgreSQL does, is right only as they are.

Running every other node fast, in place of one slow, would make no wait early. But then no heal could slew, and the nodes would be outside the rate that the plan tolerates.

A crash of the process that has such a timer [now makes the run `invalid`](D-420-crash-after-a-known-deviation.md). The store is still blamed if that process is a worker whose end brings the server down, if it inherited the timer, or if the store stops serving without a crash. Covering every process would excuse most crashes of PostgreSQL under this fault. So would the rule for a failed worker that [D-331](D-331-ignored-signal-taken-by-another-thread.md) has, since its backends abort at a panic. Reporting these timers as a problem of the host, as a ring's absolute deadlines are, would withdraw all its failures to recover.

One option is left, and has not been tried: to lengthen each such timer by the slowest rate in the plan, for the whole run, and to trap the calls that read one back. Nothing would have to be set again, and Linux lets a timeout end late. That suits `alarm` and the sockets, at the cost of timeouts up to twice as long on a healthy node. An interval would then count too few ticks, which a store could be blamed for in turn.
