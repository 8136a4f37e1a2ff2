# G-126 Under `eventual`, keys that retired within `max_loss` let a total loss pass

Status: fixed.

An independent test of the core found it, with a toy store and with a Redis that kept nothing. `max_loss` and `max_staleness` are about one key's writes, and at an ordinary rate every key had its 128 writes sooner than that. The history was legal, so only the load could be mended.

A cold key's writes are spread over 1.25 to 2.5 times the sum of the two. A loss is judged by settled reads, so it shows only in a key that is not written afterwards. Much longer lives would therefore hide it again, and equal ones would make all keys retire together.

Test: `as_root_some_keys_outlive_the_loss_that_the_model_allows`, which failed before the fix.

Cost: such a plan has fewer writes and more reads of its cold keys, which get 30% of the load. A run that is shorter than its bound still can't test it.
