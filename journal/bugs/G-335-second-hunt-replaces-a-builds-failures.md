# G-335 A later hunt with the same `--build` replaced that build's failures

Status: fixed.

An independent test of the operator's tools saw it by reading, and a later one reproduced it as G-167. If the later hunt missed a failure, the next `--against` called that failure new, and blamed its own commit.

The coordinator overwrote the build's entry. It now adds the earlier failures, if both hunts shipped the same files and images. To add them always would be worse:
with `--build main`, a failure that was fixed long ago would stay known, and its return would pass. A store that ships nothing can't be told from its next build, so its entry is still replaced.

Tests: `as_root_a_hunt_tracks_a_finding_from_build_to_build_and_keeps_it_on_two_machines`, which has one more hunt and failed before the fix, and `hunts_of_the_same_files_are_summed_and_any_other_replaces_them`.

Cost: none.
