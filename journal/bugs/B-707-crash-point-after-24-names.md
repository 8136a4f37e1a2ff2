# B-707 A trigger never saw a directory's 25th name

Status: fixed.

An independent test of the faults found it. A crash point at `write MANIFEST` never fired in a directory with 26 other files, and the run was `invalid`.

To bound the trace, a directory's later names are masked as `#`, and triggers saw only that kind.

Triggers, and the patterns of a `disk-error`, are also matched against the whole name. The bounded kind still matches, since the search learns its patterns from the trace. The test is `as_root_a_pattern_sees_a_name_however_many_its_directory_has_had`. The cost is one more masking of each request's path while a trigger is armed.
