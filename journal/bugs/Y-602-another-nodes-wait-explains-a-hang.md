# Y-602 Another node's wait for a processor can explain a hang

Status: open.

- **Found by** an independent tester of the fix of [X-811](X-811-late-recovery-costs-the-night.md), which caused it.
- **How it shows.** On a busy host, n3 sleeps for 15 s at its first restart, against a limit of 12 s, while n1 has three busy background processes. The episode is repeated, and the run passes with a note. Without the background work it is `invalid`.
- **Cause.** A machine reports one sum of the time for which its nodes' and adapters' threads waited for a processor (`sandbox/src/health/cpu_time.rs`). The verdict takes that off any node's silence (`verdict/src/availability/limit.rs`).
- **Why the fix of X-811 stays.** Without it, two of three long runs of a correct store on shared machines were `invalid`. This case needs a busy host, a hang that ends by itself within the slowed limit, and a repeat with no hang.
- **What to try.** Measure the waits for each node, and let a node's silence be explained only by its own. A black box can't rule out that n3 waited for n1, so that would make some correct runs `invalid` again.
