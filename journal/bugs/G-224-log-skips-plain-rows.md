# G-224 A log's operations that had no prefix were skipped

Status: fixed.

An independent test of the fix of [B-904](B-904-jepsen-log-refused.md) found it. That fix caused it, and a corrupt read passed. A line that begins with a client and a type is an operation in a log too.

Test: a case of `a_log_has_other_lines_than_its_operations`, which failed before the fix.
