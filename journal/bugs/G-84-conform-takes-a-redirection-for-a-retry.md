# G-84 `conform` took a redirection for a repeated write

Status: fixed.

A test of the fix of B-505 found it. The Valkey example's client follows `MOVED`, and `conform` compared its copies of a value with those of another key, which had not been redirected.

A write now counts as repeated only if its value was sent both before and after the lost reply.

Only the finder's script has shown the fix. The suite tests that a real repetition is still caught, but not yet a redirection.
