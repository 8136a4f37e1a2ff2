# G-669 An exit during a check command made the check fail too

Status: fixed.

- **Found by** an independent test of the operator's tools.
- **How it showed.** A check could not connect to a node that was down for 250 ms. After a known crash `--allow-known` exited with 6, and after an expected exit the run was `invalid`.
- **Cause.** The nemesis ran a failed check again only after an outage of a machine, and the verdict knew no crash as a reason for a check's failure.
- **Fix.** If a node has exited, the nemesis waits until the store is ready and runs the check again, up to three times. A failure before the store has recovered from a crash counts for nothing if the check passes before the next fault.
- **Tests.** `a_check_that_fails_as_a_node_exits_is_run_again`, and two cases in the golden `checks/commands.txt`. The finder's script no longer shows the bug.
- **Cost.** A check that fails only once, and for another reason, is hidden by a crash or an expected exit at that moment.
