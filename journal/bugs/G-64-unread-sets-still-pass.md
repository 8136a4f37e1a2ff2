# G-64 A Jepsen set was judged by an earlier read if its final read had failed

Status: fixed.

A test of the fixes of [B-901](B-901-never-read-passes.md) and [B-902](B-902-unanswered-final-reads-blame-counter.md) found it. A legal stale read gave a violation, and a fresh one passed 98 of 99 adds unread. A set with no read also passed if another set had one.

Sets ignored the mark on final reads, and the rule for each key applied only to keys that had some read, and not at `strict-serializable`. Each of those files is now `invalid`, unless a read invented or repeated a value.

The cases are in `a_file_whose_writes_were_never_read_is_no_pass`.
