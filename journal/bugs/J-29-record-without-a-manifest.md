# J-29 A record with no manifest is not checked at all

Status: open.

A review of the journal listed it, also as W-41. After a killed command or the loss of both controllers, a violation that no live checker had confirmed is never found. The verdict is `incomplete`.

Such a record has a gap at its beginning (`record/src/folder.rs`). To check it up to where every stream with a file ends would blame correct stores, for two reasons:

- Nothing on disk lists the streams, so one whose files are all absent may have made the writes that the others read.
- The journal of restores is in the coordination store until a run's first failure, and a restore explains the loss of writes.

A fix must save both beside the frames throughout the run, with the time up to which they are complete. None has been tried.

Its test, `known_bug_j_29_a_check_finds_a_violation_in_a_record_with_no_manifest`, is expected to fail.
