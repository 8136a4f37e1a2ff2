# G-171 An image's files lost their modes and times on the node's disk

Status: fixed.

An independent test of the operator's tools found it. A data directory of mode 700 arrived as 755, so a store that requires 700 could not start.

An image is unpacked for everyone to read, since the store does not own it. The disk's copies took their modes from there, and no times.

The unpacked image has a list of the other modes, which no store sees, and its directories have their times. Each copy gets its mode and time, and so does a volume's own directory.
The owner may always read and write, since an image that was made for root may rely on that. Keeping the modes on the unpacked files would have hidden a file of mode 600 outside the volumes from the store.

Tests: `a_volume_has_the_modes_and_times_that_the_image_gave_it`, which failed before the fix, and `the_modes_and_times_of_files_and_directories_are_kept_for_their_copies`.
