# G-221 A webhook that accepted a notice with 303 got it three times

Status: fixed.

An independent test of the fix of [G-31](G-31-redirected-webhook-is-lost-silently.md) found it. That fix took 303 for a move. It counts as a delivery, and is not followed.

Test: a case of `a_redirect_that_drops_the_body_is_no_delivery`, which was not run before the fix.
