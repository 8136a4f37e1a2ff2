# D-677 `fleet runs` did not say that a run with a violation could no longer pass

Status: fixed.

A tester of the tools found it. `cannot_pass` was `null` for a run that had printed a violation. The status counts violated keys apart from the other reasons, and the list showed only those others.
It now shows both, as the `can_pass` metric does. The test is `a_run_with_a_violation_can_no_longer_pass`.
