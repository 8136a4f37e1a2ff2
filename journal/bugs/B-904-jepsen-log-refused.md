# B-904 A `jepsen.log` that has any other lines is refused

Status: open.

An independent test of public reports and files found it. Every real `jepsen.log` is refused (160 of 160, from 8 repositories), because it also has lines that are not operations. The docs say that logs are read.

What it takes: Q162.

Where the cause is: The same rows as `history.txt`. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/public/known_bug_b_904_jepsen_log_refused.py) is expected to fail.
