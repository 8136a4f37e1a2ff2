# C-21 An adapter's standard error could fill the disk

Status: fixed.

An adapter that logged in a retry loop wrote 222 MB to its driver's log in seconds, and the run ended `incomplete`. Every line was passed on.

The first 8 MiB now are, over all restarts of the program, and then one line a second. The last line is still quoted when the program exits. A line of over 1,000 bytes is split, where it was cut.
The test is `a_flood_on_standard_error_is_mostly_left_out_of_the_log`.
