# G-3 A commit that timed out excused the loss of every later commit

Status: fixed.

An independent test of the core found it. A log rolled a group's offsets back to those of a commit that had timed out. A read had shown that commit before some 500 acknowledged ones began, and the run passed.

It is the mistake of [B-301](B-301-unknown-write-excuses-later-losses.md) in rule 9 of the `log` model: an unknown commit never ended.

A commit has now taken effect by the end of any read that it alone explains, and the witness includes that read.

The test is `a_commit_that_timed_out_and_was_read_cannot_replace_a_later_one`. The brute force had the same hole, and changes with the rule.
