# B-910 A Jepsen bank whose reads are vectors is refused

Status: open.

An independent test of public reports and files found it. A bank whose reads are vectors, as in Jepsen's older tests, is refused. The message is clear, but the docs name no such limit.

What it takes: Q162.

Where the cause is: As maps: pass and violation. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/public/known_bug_b_910_bank_vector_reads_refused.py) is expected to fail.
