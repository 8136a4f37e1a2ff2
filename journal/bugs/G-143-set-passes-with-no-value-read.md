# G-143 A Jepsen set passed with no value read, or with an empty final read

Status: fixed.

An independent test of the readers found two cases that [G-64](G-64-unread-sets-still-pass.md) had left. One read that overlapped the first of 1,000 adds earned a pass. And of several final reads, only the last to begin was judged.

A set, counter or bank is `invalid` if over half of a key's acknowledged writes began after its last answered read. Requiring every write to be read would refuse each ordinary file whose load ends with a write. Each final read must have every value that was known before it began.

Tests: `a_set_whose_adds_mostly_came_after_its_last_read_is_no_pass` and `each_final_read_of_a_set_must_have_every_value`, which both failed before the fix.
