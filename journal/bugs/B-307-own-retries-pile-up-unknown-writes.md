# B-307 Retries add unknown writes to an own model's key, until a correct store is `unknown`

Status: open.

An independent test of the models found it. A key of an own model should retire after four unknown writes, but retries go on adding new ones to it, up to 13. After one pause of 10 s, a correct list is `unknown`: 9 keys were undecided, and the run took 312 s.

What it takes: An ordinary fault.

Where the cause is: run/driver/src/workloads/own.rs:109. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/models/known_bug_b_307_own_retries_pile_up_unknown_writes.py) is expected to fail.
