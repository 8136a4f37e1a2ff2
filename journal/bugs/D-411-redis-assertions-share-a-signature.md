# D-411 Different failed assertions of Redis had one signature

Status: fixed.

A review of the code found it. Redis logs `=== ASSERTION FAILED ===`, and says which assertion on the next line. Only the first line went into a crash's signature, so with `--allow-known` one known assertion excused every other.
Its panics, which it logs as `Guru Meditation`, had none of the words that mark a fatal message.

The message of such an assertion now includes the next line from `==> ` on, which leaves out the node's role and the date. `Guru Meditation` marks a fatal message.

The test is `each_assertion_and_panic_of_redis_has_its_own_words_on_any_node_and_day` in `verdict`.

Cost: these crashes have new signatures, so a plan that lists one must be updated. As for any store, two assertions in one file that differ only in numbers and operators still share a signature.
