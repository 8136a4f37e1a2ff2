# G-129 With no faults, a store that breaks its check command is only `invalid`

Status: open.

An independent test of the core found it. Such a check first runs after the load, so it has never been seen to pass. With one pause the same store gets a `store-failure`. No fix has been tried.

[Its test](../../tests/known-bugs/group-models/known_bug_g_129_check_never_runs_first_without_faults.py) is expected to fail.
