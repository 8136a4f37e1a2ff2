# M-5 The loss of a group's last commit passed if the final read began within the clock skew of it

Status: fixed.

With skew bounds of about 25 ms, 28 of 30 groups that had lost their last commit passed. The final read began at once, so it overlapped the commit, which could then be ordered after it.

A final read now counts only if every acknowledged write of the group precedes its last call, as for registers. A driver waits out twice the width of its clock's bounds before it begins the reads after the last heal,
and between a marker and the last call. A read whose recorded bounds turn out wider is repeated. The read at retirement does not wait, since the one after the heal ([M-1](M-1-retired-groups.md)) is checked with the same history.

The test is `a_final_read_within_the_skew_of_the_last_write_does_not_count`.
