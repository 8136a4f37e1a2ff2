# B-906 In etcd's report, a range could return keys that it had not asked for

Status: fixed.

An independent test with public reports and files found it. Each returned key became a read of that key, and nothing compared it with the range or the limit.

A key outside the range, a repeated or unsorted key, and a reply over the limit are each a violation now. Registers can't express them, so each is recorded as a read of a text that nobody wrote, which says what was wrong. The verifier confirms that as a `corrupt-value`.

The test is `a_range_returns_only_what_it_asked_for`.
