# P-601 A fix of a rare race could not be confirmed

Status: fixed.

`--confirm` refused a shrunk plan that had no rate, and advised shrinking again. That began the search anew, and used the program at the plan's path, which by then had the fix.
`shrink --measure` now counts the failed variations of a plan as it is, with the programs that its run's folder has kept.

Test: `a_plan_with_no_rate_gets_one_from_the_kept_programs_although_the_fix_has_been_built` in `e2e`.
