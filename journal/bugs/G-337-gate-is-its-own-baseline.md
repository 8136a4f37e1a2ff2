# G-337 A gate with `--build main --against main` failed once, and passed when it was run again

Status: fixed.

An independent test of the operator's tools saw it by reading. The first hunt recorded its new failure as that of `main`, so the second took it for known.

A hunt with a new failure no longer changes the build that it was compared with. To accept the failure, hunt with `--build` alone.

Test: `as_root_a_hunt_tracks_a_finding_from_build_to_build_and_keeps_it_on_two_machines` runs such a gate twice. It failed before the fix.

Cost: none.
