# G-753 A client that creates its rows only once lacked the extra registers

Status: fixed.

An independent test of the first fix of [G-211](G-211-prepare-outlasts-the-start.md) found it. That fix named the plan's own keys first and the extra registers afterwards. A client that creates its rows only if its table is missing then
had no row for them, and a healthy Redis "lost an acknowledged write" on 258 keys.

The first `prepare` names every register again. Only if that is not `ok` within `ready.start` do the two steps of that fix follow.

A long timeout for the first request was rejected: one that hangs while the store starts would delay a run by minutes.

Test: `as_root_the_first_prepare_names_every_register`.

Cost: a client that needs longer than `ready.start` for the registers starts that much later.
