# B-904 A `jepsen.log` that had any other lines was refused

Status: fixed.

An independent test of public reports and files found it, and reported: Every real `jepsen.log` is refused (160 of 160, from 8 repositories), because it also has lines that are not operations. The docs say that logs are read.

Fix: a file whose first line has a level, such as `INFO`, is a log. Its operations are the lines that have a level and a client's number, and the rest are skipped. A `history.txt` still refuses any other line.

Test: `a_log_has_other_lines_than_its_operations`, which failed before the fix. The 160 real logs were not tried again.
