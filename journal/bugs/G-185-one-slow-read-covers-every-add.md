# G-185 One read that spanned every add passed an empty set

Status: fixed.

An independent test of the fix of [G-143](G-143-set-passes-with-no-value-read.md) found it. Writes counted as read if they began before a read had ended. They must begin before it began.

Test: `one_slow_read_does_not_cover_the_adds_that_began_during_it`, which failed before the fix. The differential tests accept `invalid` for just such files.
