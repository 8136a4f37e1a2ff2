# G-201 A gentle slew hid slow requests

Status: fixed.

An independent test of the fix of [B-704](B-704-slew-after-the-heal-is-blamed.md) found it. After a clock ran 90% fast for 2 s, no request was timed for 18 s. So 10 s at three times the limit on latency passed, which a slew of 10% can't explain.

That part of the fix is undone: requests are left out only for as long as the fault lasted. The test is `a_gentle_slew_does_not_hide_requests_that_take_three_times_the_limit` in `verdict`. B-704 says how a slew is allowed for instead.
