# N-18 A signal makes `sync()` return without saving anything, if its handler lacks `SA_RESTART`

Status: open.

A store made each write durable with `sync()`, and had a timer signal. `sync()` returned early hundreds of times in a run, and since it has no result the store acknowledged the write. A power loss then dropped it: a violation. The kernel does not tell a FUSE daemon of `sync()`, so init traps the call with seccomp, and a trapped call can be interrupted until init has received it. So can `syncfs`, and in a plan with a clock fault, `execve`, a raw read of the clock and the setting of a timer. Those return `EINTR`.

`as_root_known_bug_n_18_a_signal_never_interrupts_a_sync` in `sandbox/tests/faults/shim.rs` shows it.
