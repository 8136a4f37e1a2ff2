# Check commands

**The problem.** A team had no way to state an invariant that no model has, such as equal hashes on all replicas. Written as an operator action, a failing audit was retried and then made
the run `invalid`, so it could never blame the store.

**The design.** The nemesis runs each command and logs how it ended. `verdict/src/checks.rs` judges that log. A failure is a store failure and no violation, since it has no sub-history that the verifier could confirm.

| Question | Options | Choice |
| --- | --- | --- |
| Is a failure retried? | For `ready.heal`, as an action is; never; for a time that the plan gives | `settle`, by default 0. Retrying by default would hide an audit that fails once. Never retrying would blame a replica that is still catching up |
| Is the load paused? | Yes; no | No. A pause counts as the tester's shortfall. The first run is under load too, so a command that can't bear the load makes the run `invalid` and blames nobody |
| Which windows must have a pass? | Each; the first and the last | The first and the last. Requiring each would tie the verdict to how the nemesis paces itself |
| Which exit codes are the command's own? | All but 0; a range | All but 0, 70 and 126 to 192. The sandbox reports a missing program as 127, a signal as 128 + n, and its own failure as 70 |

**A wrong first version.** The judge forgot a failure within `settle`, or one during a stall, if an episode followed it. Only the nemesis's own loop kept that from being a pass. Now any run that did not pass needs a pass before the next fault.

## A nemesis that is lost during a check

A failure that had not yet been recorded was lost with its nemesis ([D-822](bugs/D-822-failed-check-not-recorded.md)). The successor runs the check again before any fault, so a failure that did not repeat gave a pass.

| Option | Assessment |
| --- | --- |
| Write the ending to etcd too | Narrows the window, and does not close it |
| Record each start, and let one with no ending rule out a pass | Sound. But a correct store's run is `invalid` whenever a nemesis is lost during a check |
| The same, and repeat the last episode in place of `invalid` | Costs no verdict, but a failure that shows once still passes |
| Record each start, and have the agent keep the exit code | **Chosen.** The agent launches the command anyway, and has its code before the nemesis does. No code means that the command was killed with its nemesis, and had seen nothing |

An inherited failure rules out a pass, but blames nobody: the command may have stalled with its nemesis, or have died of printing to a closed pipe. If the successor's run fails too, that one blames the store.
If the agent is lost as well, or the check has `reads` and so runs inside the nemesis, nobody knows the ending, and the run is `invalid`.
