# D-210 A panic that the store survived gave the next crash a known signature, and `--allow-known` exited with 0

Status: fixed.

A store logged "recovered from panic: the known bug", and 0.5 s later aborted with "panic: a new bug". [D-161](D-161-old-line-names-a-crash.md) covers only lines that are over 2 s old.

The signature was of the first fatal message of those 2 s. The last would do no better, since runtimes end with words that all crashes share. So it is now of all the messages, in order. Stack frames, warnings and a message that only repeats an earlier one's words
add nothing, so a Go program that logs its panic and then prints it keeps its signature. The excerpt quotes the first message and the last three, where it had the first four lines. It also keeps the line after Rust's "panicked at", which a backtrace used to push out.

That first fix had three flaws, two of which real crashes showed:

- A Rust program survived its panics and then aborted with "memory allocation of N bytes failed", which had no fatal word. The last words of Rust, C++ and glibc now count, and so does a "recovered" before a fatal word.
- 3 of 35 crashes of ZooKeeper had a signature of their own, since another thread logged after "ERROR Exiting JVM". After a fatal message, later lines of `INFO`, warnings and stack frames are now passed over.
- Redis's crash report has `errorstat_EXECABORT` if some client got that error, which changed the signature. Such lines are ignored.

402 crashes of etcd had one signature for each of their three messages. ZooKeeper's 35 have two, as before, since another thread sometimes logs an exception just before the crash.

A limit remains, which no tester can remove. One store logs "panic: X", catches it, serves for 0.5 s and aborts in silence for a new reason. Another logs the same line, serves from its other threads while its panic handler takes 0.5 s to send a report, and then aborts for X.
Their logs, histories, times and exit statuses are the same, and only the first has a new bug. A window shorter than 2 s would only move that boundary, and would take the known signature from a store that is slow to exit.

Cost: a crash with several different messages has a new signature, which a plan's `known_failures` must list.

The tests are `a_panic_that_the_store_survived_does_not_hide_the_next` and `a_crash_with_no_panic_of_its_own_is_not_named_as_one_that_the_store_survived` in `verdict/src/log_excerpt.rs`, and the cheat `blame/known-warning-just-before-a-new-crash`.
The controls are the three tests there with `is_the_same` in their names.
