# B-505 `conform` missed a repeated blind write of a group model

Status: fixed.

An independent test of the clients found it. Under `scan` and `eventual`, a client that sent a write again conformed, since a repeated put leaves the example legal.

The relay now counts how often such a write's value passes, and more copies than in the undisturbed example are a retry. We rejected overwriting the key and watching the value return, as for registers:
a stale read of an `eventual` store looks the same, and a listing shows no values.

Test: `a_hidden_retry_or_an_ignored_error_of_a_blind_write_in_a_group_model`.

Cost: none. [G-33](G-33-conform-misses-early-ok-and-failed-timeouts.md) covers a client that encodes its values.
