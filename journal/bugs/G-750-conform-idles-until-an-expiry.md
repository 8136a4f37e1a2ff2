# G-750 `conform` read an expired value on a connection that had idled

Status: fixed.

An independent test of the fix of [G-635](G-635-conform-asks-for-no-refusal.md) found it. Redis with `--timeout 5` closed the connection while `conform` waited for a value of 6 s to expire, so a correct client got exit 3.

The read after that wait now has a new client.

Test: `a_connection_that_idles_until_an_expiry_may_be_closed`.
