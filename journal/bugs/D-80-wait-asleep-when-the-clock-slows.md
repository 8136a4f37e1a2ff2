# D-80 A wait or a timer that was set before a clock fault began could end before its deadline by the node's clock

Status: fixed.

A sleep of 1 s that was under way when its clock slowed by 10% lasted 0.92 s by that clock. Linux never ends a wait before its deadline, so a store that asserts as much would be blamed. A timeout was converted once, when its call was trapped, by the rate that was in force then. A wait until a wall-clock time likewise ignored a jump that came while it slept.

Init now remembers each trapped deadline by the node's clock, and moves it at every change (`sandbox/src/inside/clock/rearm.rs`). It interrupts a waiting thread and has it repeat its call with the new timeout. It sets a `timerfd` through a copy of the descriptor, and has one of the process's threads set a POSIX timer. A deadline that becomes later is moved before the clock changes, and one that becomes earlier after, so that none is early at any moment. A timer that is set to a length of time is now converted too.

No thread of a paused store may wake, so its waits are moved just before it resumes. If a POSIX timer fired early meanwhile, the pause lasts until the clock has caught up, or 5 s more at most.

The alternative was to send every wait through the trampoline, and repeat it if it ended early. That would have taken 87 µs for each wait even while the clock is true, and done nothing for a timer.

`a_wait_that_is_asleep_when_the_clock_slows_lasts_until_its_deadline` in `sandbox/tests/faults/shim.rs` shows the bug. `sandbox/tests/faults/asleep.rs` tries ten kinds of wait and timer under a slowing, a slew, a pause, jumps both ways and a strobe. Each must also still end.

A jump now does what a real one does. After a jump back, or the heal of a jump forward, a wall-clock wait that was under way lasts that much longer, so a store that times its work by the wall clock can stall. Each trapped wait costs one more read of the store's memory, and a change of the clock costs a conversion for each deadline that it moves. Under `clock-rate` every setting of a timer is trapped, and Erlang makes many: three RabbitMQ nodes on three cores had a median latency of 18 ms in a debug build, where a release build had had 9. A first version trapped them all under jumps too, which took that latency from 5 ms to 31. It is now 9. [The timeouts that are never converted](../../docs/reference/faults.md#clock-rate) still run in true time ([D-134](D-134-unconverted-timeouts.md)).
