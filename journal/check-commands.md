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

**Left open.** The nemesis does nothing more until a failure is recorded ([D-822](bugs/D-822-failed-check-not-recorded.md)), but one that is lost during that wait still loses the failure. Its successor runs the check again before any fault, so only a failure that does not repeat is missed.
