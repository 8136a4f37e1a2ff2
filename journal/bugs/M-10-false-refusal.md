# M-10 At the `session` level, a store could refuse a swap from the only value that the key had

Status: fixed.

A session wrote 1, read 1, and had its swap from 1 refused, with no other write. That passed, as did a store that wrongly refused one swap in four. Refusals were ignored at both levels, since a store may compare with a stale value.
At `session` it may not use a state older than the session has seen.

Rule 6 now requires a version that a read in the refusal's place could show, and that is not the expected value. An unknown swap from that value is enough, so the checker and the verifier each end the sequence with the one that began first.
Both brute forces have the rule too.

The test is `a_session_is_not_refused_a_swap_from_the_only_value`.
