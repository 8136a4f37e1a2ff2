# G-672 A known crash during a restart made a new `slow-recovery`

Status: fixed.

- **Found by** an independent test of the operator's tools. A node that takes 2 s to start crashed once as it started, so it missed a limit of 3.5 s, and `--allow-known` exited with 6.
- **Cause.** The fix of [G-94](G-94-known-crash-is-a-latency-failure.md) left a crash out of `objectives.latency`, and not out of `objectives.recovery`.
- **Fix.** A recovery is not timed if the store crashed before its limit had ended.
- **Test.** Two cases in the golden `availability/objectives.txt`. The finder's script no longer shows the bug.
- **Cost.** A known crash hides a recovery that would have been slow without it.
