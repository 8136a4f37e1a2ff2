# J-5 A helper process could abort, and the run passed

Status: open.

A review of the journal found it (also W-8). Only SIGSEGV and SIGFPE counted in a process that was neither the first nor the server. An engine behind a proxy could abort, as a JVM does after a segmentation fault, and so could a supervised server before it listened.

SIGABRT, SIGBUS and SIGILL count too (`sandbox/src/inside/exceptions.rs`). They had been left out because a correct helper may abort. Each reason for that has its own answer:

| The helper aborts | Answer |
| --- | --- |
| At a disk error, as PostgreSQL's do | Its exit tells of the error, which also stays for the server's exit |
| As a kill takes its peer | Init reads the counts just before each kill, in its second thread for a crash point |
| With a reported exit of the server or the first process | That exit stands for the aborts of the next 1 s, as for a wrapper's exit |
| By design, as at a `restart` | `store.expected_exits` declares it |

A helper's exit with an error code is not judged, and can't be: `grep` exits with 1 in a correct start-up script, just as a faulty engine may.

The tests are in `sandbox/tests/faults/helpers.rs`. Four failed before the fix, and `as_root_a_helper_may_abort_as_a_kill_takes_its_peer` is their control.

**Left open:** an abort is not counted while an operator's command runs in the node ([G-206](G-206-abort-of-the-plans-probe-is-a-crash.md)). `known_bug_j_5_a_helpers_abort_is_reported_while_an_operators_command_runs` shows that. Counters of the command's own, to subtract, have not been tried.

Cost: three more counters for each node. A store whose helper aborts by design must declare that.
