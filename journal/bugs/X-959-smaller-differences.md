# X-959 Six smaller differences from Linux

Status: fixed.

- **Found by** a review.
- **How it showed.** In a C program on both kernels: `poll` woke when another thread closed its socket, a coarse clock never repeated, `mprotect` made a read-only descriptor's mapping writable, `/proc/self/fd` could not reopen an unlinked file, `select` refused 1,000,000 µs, and `sendfile` accepted `O_APPEND`.
- **Cause.** Each call had been written for its common use.
- **Fix.** Each now does what Linux does. A seventh difference was [X-310](X-310-rename-between-mounts.md).
- **Test.** `sent_pages_unlinked_files_waiting_calls_permissions_and_coarse_clocks`, which runs on Linux too, and `mapped_files_robust_mutexes_and_the_stacks_limit`.
