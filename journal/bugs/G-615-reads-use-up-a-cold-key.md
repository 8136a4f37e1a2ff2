# G-615 At a high rate, the loss of every write met `max_loss`

Status: fixed.

An independent test of the group models reproduced it with `keys = 1`, 4,000 op/s and `max_loss = "35s"`. A store that lost all 88 s of its writes passed.

A key retires after 20,000 calls, and a cold key had that many reads within 20 s. So no key's writes spanned `max_loss`, and each key's total loss was legal.

A cold key's calls are now spread over its lifetime: it may have 10% of them at once, and 90% by the end. A read beyond that becomes a call on a hot key, so the rate is kept.
No span is required for a pass, since that would make short runs and the folders of earlier versions `invalid`.

With `writes_per_key = 1` a key has no stretch of writes and retires at its write, so `max_loss` allows any loss, and `max_staleness` and `ttl` are hardly tested. That is unchanged: a second write would break a store whose keys are written once.

Test: `reads_do_not_use_up_a_cold_key_that_must_outlive_max_loss`.
