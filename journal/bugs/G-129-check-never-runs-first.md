# G-129 With no faults, a store that breaks its check command is only `invalid`

Status: fixed.

- **Found by** an independent test of the core. With one pause the same store got a `store-failure`.
- **Cause.** A check ran at the end of each recovery window. With no faults that is after the load, so it had never been seen to pass. A first fault with a late `start` had the same effect.
- **Fix.** If the first window is longer than 2 s, the checks also run at its start. The nemesis remembers that pass, so that it does not end the run as `invalid` at a later failure.
- **Test.** `a_check_runs_as_the_load_begins_if_no_fault_is_due_soon`. The finder's script no longer shows the bug.
- **Cost.** One more run of each check.
