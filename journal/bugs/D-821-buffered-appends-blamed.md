# D-821 At read committed, a store that buffers appends until the commit got a violation

Status: fixed.

A transaction appends 1 and reads `[1]`. Another commits 2 first, so the list ends as `[2 1]`. That was `incompatible-order`, although nothing uncommitted was read.

Cause: a read after the transaction's own append was taken to show where that append would be committed, which holds only if the store locks the key.

Fix: at this level the checker and the verifier take the transaction's own appends off the end of a read, and treat the rest as any other read.

Tests: `at_read_committed_a_store_may_buffer_appends_until_the_commit` and `read_committed_agrees_with_brute_force`.
