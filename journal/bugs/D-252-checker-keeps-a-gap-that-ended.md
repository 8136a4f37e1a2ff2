# D-252 After a read error of over 20 s, a run reported a gap in a whole record, and missed its violation

Status: fixed.

The recorders could not open their files for 30 s, and then could again. The run was `incomplete` with 197 of 12,001 operations recorded and no violation. `faultline check` of its folder found the record whole, and a corrupt value in it.

Since [R-10](R-10-brief-read-error.md) a recorder counts such frames as lost only until a read succeeds. But a checker that is once told of a loss ends that stream for good, and the controller took the checkers' analyses whenever the
manifest had no gap. It now checks the record itself if any checker met a gap, as it does for a gap in the manifest.

Test: `as_root_a_read_error_that_outlasts_the_checker_and_then_ends_is_no_gap` in `e2e/tests/runs/gaps.rs`.

Such a run is still no pass if the gap made it give up its final reads. Cost: the controller reads the whole record alone.
