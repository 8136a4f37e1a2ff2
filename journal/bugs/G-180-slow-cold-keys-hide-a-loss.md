# G-180 Cold keys that lived too long hid a total loss under `max_loss`

Status: fixed.

An independent test of the fix of [G-126](G-126-keys-retire-within-the-bound.md) found it. That fix only slowed a cold key down. At the default load one lives 27 s, so each was written again after the loss, and the Redis that had shown G-126 still passed. The fix had been tried only on the toy store.

With `max_loss`, a cold key retires at its first write after its lifetime.

Test: the second case of `as_root_some_keys_outlive_the_loss_that_the_model_allows`, which failed before the fix.
