# W-13 Faults counted although the skew was above its limit during each

Status: fixed.

A review of the design found it. The rule on a wide skew asked for one narrow fault of each kind, and only in a plan that owes every kind. So another run showed a kind as tested that never was.
The same mistake let a required script, a named target or a named shape count, if any other fault of its kind had a narrow skew.

Each of those three needs one occurrence with a narrow skew, in any plan (`verdict/src/coverage/wide_skew.rs`). A run with `require_every_kind = false` may lack a kind altogether, so it still passes, and lists that kind in `kinds_left_out`.
To owe it there was tried earlier, and made a hunt's run `invalid` for one brief wide skew.

The tests are two cases of the golden `incidents/uncounted_time.txt`, which passed without the fix, and `a_kind_that_is_not_owed_and_was_never_under_a_narrow_skew_is_listed_as_left_out`.

Cost: the run is `invalid` if the nemesis hears of a brief wide skew only after a required episode has ended.
