# G-204 An upgrade kept the old build if it was a script beside the store's state

Status: fixed.

An independent test of the fix of [G-112](G-112-upgrade-replaces-files-of-the-stores-data.md) found it. The script had no `#!` and an unlisted extension, so its directory was kept as data, and a new build that crashes passed.

The wrong guess was that a file shows whether it is part of the build. Only the plan's `volumes` can say. If the images differ in such a directory, the old one's files are replaced and the node records a deviation, so a pass is the new build's and a failure is `invalid`.
A saved disk had the same mistake. It has a checksum of the image's files in such a directory, and a later image with others is refused.

The tests are `an_upgrade_that_replaces_what_may_be_data_is_a_deviation`, whose first case failed before the fix, and `a_saved_data_directory_is_not_mixed_with_that_of_a_later_image`, in `sandbox/tests/faults/upgrades.rs`.

Cost: in that layout a new build's real crash or violation is `invalid`, until the plan declares the store's data directory.
