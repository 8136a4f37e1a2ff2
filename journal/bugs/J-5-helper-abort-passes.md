# J-5 A helper process could abort, and the run passed

Status: fixed.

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

**A second fix** covers the time in which an operator's command runs in the node. No abort was counted then, since it might be the command's ([G-206](G-206-abort-of-the-plans-probe-is-a-crash.md)).
The command now waits until it has counters of its own, which init subtracts. Without root, a process is the command's if it or an ancestor is in the command's process group.
The test is `a_helpers_abort_is_reported_while_an_operators_command_runs_and_the_commands_own_is_not`, which failed before.

Cost: three more counters for each node, and five for each command while it runs. A store whose helper aborts by design must declare that.
