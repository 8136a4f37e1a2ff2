# G-101 A late run's known failure hid its unreadable reply

Status: fixed.

A test of the fixes of the fleet found it. A machine handed in a run with a known failure and an unreadable reply, and `hunt --allow-known` exited with 0.

Any failure took the place of a late run's suspicion. Only a new one does now. The test is `a_late_runs_known_failure_does_not_hide_its_suspicion`.
