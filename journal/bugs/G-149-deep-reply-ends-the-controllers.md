# G-149 An own model's reply that is nested 126 deep ends both controllers

Status: fixed.

- **Found by** an independent test of the clients. The verdict stayed `violation`, but `faultline-verify` could not read the result.
- **Cause.** The driver accepted the reply, and the witness that held it was over the 128 levels of the JSON parser.
- **Fix.** What a reply holds below 100 levels is replaced with a string. A model's own reply has at most 32, so the violation stands. Calling the reply unreadable would have turned it into `invalid`. Arguments that are deeper than 100 are refused, since a model may read them.
- **Tests.** `a_reply_of_any_depth_can_be_read_back_from_within_a_result` and `arguments_are_never_cut_short`. The finder's script no longer shows the bug.
