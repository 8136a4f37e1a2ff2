# D-134 Under `clock-rate` some timeouts end early by the node's clock, and a store that asserts otherwise is blamed

Status: open.

On a clock that ran 50% slow, a `select` with a timeout of 1 s returned when that clock had moved by less. Linux never ends a wait early. [Only some timeouts are converted](../../docs/reference/faults.md#clock-rate). Those of `select`, `ppoll`, `sigtimedwait` and a relative `futex` are not, nor are polls of 100 ms or less, sleeps under 1 ms, and a timer's interval. A store that reads the clock after its wait, as event loops do, is not affected.

[Each converted wait costs a trap](../node-clocks.md#which-waits-are-converted), and an event loop makes thousands of short ones a second. The longer ones could be converted as the others are. That was not built: the trampoline changes only a call's first four arguments, and `select` and `ppoll` write their time left back.

The test is `known_bug_d_134_a_select_on_a_slow_clock_lasts_as_long_as_its_timeout` in `sandbox/tests/faults/shim.rs`.
