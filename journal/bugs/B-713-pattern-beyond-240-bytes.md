# B-713 A trigger saw only the first 240 bytes of a line

Status: fixed.

An independent test of the faults found it. `log: *promot*` never fired on a JSON line of 310 bytes whose message came last, and the run was `invalid`.

Lines were cut as they were read. They are kept up to 64 KiB for the patterns, and the first 240 bytes still give the kind that is traced, as with [B-707](B-707-crash-point-after-24-names.md). The test is `a_pattern_sees_the_end_of_a_long_line`.
