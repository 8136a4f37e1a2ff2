# B-911 A log's lost messages are put down to retention, although it has none

Status: open.

An independent test of public reports and files found it. A log that lost its first messages is rightly a violation, but the result adds that "retention removed them", though retention is for ever.

What it takes: docs/models/log.md.

Where the cause is: All polled: pass. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/public/known_bug_b_911_loss_put_down_to_retention.py) is expected to fail.
