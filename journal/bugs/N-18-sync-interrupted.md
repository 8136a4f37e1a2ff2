# N-18 A signal makes `sync()` return without saving anything, if its handler lacks `SA_RESTART`

Status: open.

A store made each write durable with `sync()`, and had a timer signal. `sync()` returned early hundreds of times in a run, and since it has no result the store acknowledged the write. A power loss then dropped it: a violation. The kernel does not tell a FUSE daemon of `sync()`, so init traps the call with seccomp, and a trapped call can be interrupted until init has received it. So can `syncfs`, and in a plan with a clock fault, `execve`, a raw read of the clock and the setting of a timer. Those return `EINTR`.

`as_root_known_bug_n_18_a_signal_never_interrupts_a_sync` in `sandbox/tests/faults/shim.rs` shows it.

No fix has been built. These were considered:

| Option | Assessment |
| --- | --- |
| `SECCOMP_RET_TRACE`, which no signal interrupts | Init would trace every thread for good, so every signal would pass through it, and LeakSanitizer could not attach |
| A `fuseblk` mount, which newer kernels tell of `sync()` | It needs root, and the real call would flush the host and every `ext4` node on it |
| Count the calls that were withdrawn | A blocking `SECCOMP_IOCTL_NOTIF_RECV` fails once for each: 56 times for 56 early returns of 20,000, in a small program. Init could save the disk each time. That needs a thread that always waits in the call, can't tell a sync from a clock's call, and still gives `syncfs` its `EINTR` |

The last is the one to try next.
