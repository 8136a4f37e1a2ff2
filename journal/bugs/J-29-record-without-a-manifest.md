# J-29 A record with no manifest is not checked at all

Status: open.

A review of the journal listed it, also as W-41. After a killed command or the loss of both controllers, a violation that no live checker had confirmed is never found. The verdict is `incomplete`.

Such a record has a gap at its beginning (`record/src/folder.rs`). To check it up to where every stream with a file ends would blame correct stores, for two reasons:

- Nothing on disk lists the streams, so one whose files are all absent may have made the writes that the others read.
- The journal of restores is in the coordination store until a run's first failure, and a restore explains the loss of writes.

A second reading of the code found answers to both. Streams are numbered in turn, and one beyond the plan's drivers replaces a stream that has ended, so a check could go up to the first end of any stream if the first streams all have files. A model whose restores are unknown already blames nothing on them.

It also found a third reason, which is why no code was written. The hosts' health (`Facts::hosts`) can withdraw a violation, and is saved only from a run's first failure. A fix must save it beside the frames throughout the run, with the time up to which it is complete.

Its test, `known_bug_j_29_a_check_finds_a_violation_in_a_record_with_no_manifest`, is expected to fail.
