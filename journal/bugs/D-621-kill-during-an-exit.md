# D-621 A kill erased the crash of a store that had begun to exit

Status: fixed.

A review of what [D-484](D-484-crash-point-at-a-panic-message.md) leaves found it. An exit takes as long as the process's memory takes to free, and init is told only at its end. A kill or a power loss in that time threw the status away.
So did a crash point at a file operation, if it fired before init had reaped the process. A crash point at what a helper does when its server dies is likely to fall just there.

SIGKILL does not change the status of a process that is exiting. So after a kill or a power loss, init now judges any status of the first process other than SIGKILL. That can't be the kill's doing:
Linux signals the first process before its children, and the disk fails no request until the store has been killed. A supervised server is judged if all its threads were exiting, which widens [D-591](D-591-kill-erases-an-unreaped-crash.md)'s check.

The tests are the two with `has_begun_to_exit` in their names, in `sandbox/tests/faults/exits.rs`.

Cost: such an exit is dated by the kill, so a power loss of a store that does not sync excused it, until [D-710](D-710-wipe-excuses-a-crash-under-way.md). Before Linux 6.15 a supervised server is left to its tracer, which is told as the exit begins.
