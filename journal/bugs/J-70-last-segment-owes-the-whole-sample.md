# J-70 The last segment alone owed the sample of latencies

Status: fixed.

A review of the journal found it. A long run whose cluster was replaced near its end was `invalid`, since its last segment had too few operations for the percentile.

Each segment whose load counts has its sample in `segments[].latencies`. If the last one's own is too small, the sum must be large enough and meet the percentile.

The test is `the_latencies_of_all_segments_make_one_sample`, which failed without the fix. A segment of an earlier version adds nothing.
