# B-912 In a Kafka history, a skipped message can be called lost

Status: open.

An independent test of public reports and files found it. In a Kafka history, a skipped message is a `lost-write` if the polls that did return it each skipped another. A real file has "70 keys lost an acknowledged write", and in 31 of them every acknowledged message was polled.

What it takes: docs/models/log.md.

Where the cause is: No skips: pass. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/public/known_bug_b_912_skipped_message_called_lost.py) is expected to fail.
