# D-420 A store was blamed for stopping just after init had exposed it to an early timer or an `EINTR` that Linux rules out

Status: fixed. [One rule](../deviations.md) has since replaced the conditions below.

A store asserted that a `setitimer` of 500 ms lasts that long. On a clock that ran 10% slow it stopped, and the run was a `store-failure`. A review of the open bugs found that init can't prevent [this](D-134-unconverted-timeouts.md), [an ignored signal that another thread takes](D-331-ignored-signal-taken-by-another-thread.md) or [a signal as a thread changes tracers](D-132-self-traced-thread.md), but can tell which process was exposed, and when.

Init now notes that (`sandbox/src/inside/deviations.rs`). If that very process is the one whose end counts as the node's crash, the exit carries the reason, and the run is `invalid` with it. [The verdicts' page](../../docs/reference/verdicts.md#store-failures) has the conditions. The exit is otherwise treated as a SIGKILL from the host is, so it never allows a pass, and a run with no crash is unaffected.

A problem of the host would have been the simpler way to report this. It was rejected because it withdraws the failures of every node. It would also have covered any process: PostgreSQL's backends all use `setitimer`, and its server does not. Only the exposures that ordinary stores never have are reported in that way ([D-132](D-132-self-traced-thread.md), [D-436](D-436-deadline-in-a-ring.md)).

The tests are `as_root_a_crash_at_a_timer_that_a_slow_clock_ended_early_is_not_the_stores` in `e2e/tests/runs/store_failures.rs`, and those with `in_doubt` in their names in `sandbox/tests/faults/`. Their controls must still be blamed: a converted timer, a profiler's, a child's, a fast clock, a `SIGSEGV`, signals that are handled or far apart, and a crash reporter's one dump.

In a short run under `strace`, the servers of etcd, Redis and PostgreSQL set none of these timers, nor did the runtimes of Java and Erlang for a socket's timeout.

The cost is that such a process's unrelated panic is `invalid` too. If the plan has no kills, so is a violation that follows it. A server that uses `io_uring`, or a socket's timeout, is never blamed for an exit or an abort while its clock is slow. In a plan with `clock-rate`, each call that sets one of those timers costs a trap. On any node, a traced thread's second signal within 100 ms costs a read of its status.
