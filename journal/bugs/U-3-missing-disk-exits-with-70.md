# U-3 Without FUSE, a plan that named its disk exited with 70, and `selftest` reported its bugs as missed

Status: fixed.

A local run checked the machine's abilities only for the planned faults, and not for the disk that `store.persistence` names. So creating the first node failed, which counted as a failure of the tester.
`selftest` stops at a refusal, but took this for a missed bug.

The disk is now checked with the rest, before anything starts, and the plan is refused with exit code 2.

Test: `a_disk_that_needs_root` in `e2e/tests/runs/refusals.rs`.
