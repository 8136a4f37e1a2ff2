# J-29 A record with no manifest is not checked at all

Status: fixed.

A review of the journal listed it, also as W-41. After a killed command or the loss of both controllers, a violation that no live checker had confirmed was never found.

- **Cause.** Three things that can clear a store were kept outside the record until the verdict: the list of streams, the restores, and how far the hosts' health was known. So the gap began at the record's start.
- **Fix.** The controller repeats its facts as events, and marks each time up to which they are complete. The record is checked up to the last mark. [The design](../judging-a-prefix.md) has the options.
- **Tests.** `a_check_finds_a_violation_in_a_record_with_no_manifest`, which also removes a whole stream and expects no blame, and `verdict/tests/prefixes.rs`.
- **Cost.** A violation in the last 1 to 10 s before the kill is still found only by a live checker. The verdict stays `incomplete`.
