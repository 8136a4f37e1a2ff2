# X-511 A cancelled or invalid gate became its own baseline

Status: fixed. X-505 is the same bug.

An independent tester found both. A gate with `--build main --against main` was cancelled in its first run, and its retry compared the bad commit with itself and passed. A gate that completed 18 of the 32 episodes that it needed was recorded too, so its retry needed 8.

The coordinator recorded any hunt that had one run and no failure that was provably new. One run proves no rise of a rate.

`Ledger::why_no_baseline` is now the one rule. A hunt is recorded only if nothing ended it early, every lost machine has answered, its verdict is not `invalid` or `incomplete`, and it has all that a pass needs. The last is waived if every run had a new failure, since such a build can give no more.
A hunt that is its own baseline must have passed. If the hunt waited only for a lost machine's answer, the command that concludes it records it.
`--against` refuses the folder of an `invalid` or `incomplete` hunt. `run --against NAME` had the same mistake, and now leaves out the runs that neither passed nor had a new failure.

The folder of a hunt that was interrupted after it had found a new failure is still accepted: the user names it, and a long hunt is often ended by hand.

Tests: `only_a_whole_and_valid_hunt_is_recorded` and `a_gate_that_was_cancelled_after_its_first_run_is_not_recorded` in the hunt's simulation; `a_name_stands_for_its_latest_files_and_never_for_a_run_that_failed_against_it` in `cli`.

Cost: a hunt with `--fail-fast` that fails, or one that a new failure leaves short of episodes, is no longer recorded. The command says so.
