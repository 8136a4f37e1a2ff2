# D-461 A slow check of readiness was never allowed to finish, and the store was blamed

Status: fixed.

A tester of the adapters found it. A store that always said that it was ready, after 6 s, got a `store-failure` with `ready.heal = "12s"`. A `readiness` command that took 6 s made the run invalid at its start.

Four loops cancelled an attempt before they began the next: after 1, 2, 4 and 8 s in the nemesis, and after 2, 5 or 10 s in the others. All now use `adapters::Retries`, which leaves a slow attempt running and takes the first success.

The one attempt after the limit had 5 s, and so blamed a store that became ready in time if the limit cut its slow check short. That attempt now has `ready.heal`. If it succeeds after more than 5 s, one more is made.
If that is slow too, nobody can tell when the store became ready, and it is not blamed. If it is quick, the first was waiting for a late store, which is blamed as before.

`nats-log` asked about its streams one at a time, which may be how real NATS once got this verdict with 1,000 streams. It now asks about 16 at once. That case was not reproduced.

The tests are `a_check_of_readiness_may_take_most_of_the_limit`, `a_store_is_not_blamed_for_a_slow_check_that_its_limit_cut_short` and `a_readiness_command_may_take_6_s`.

Cost: a few checks may run at once. A store whose check hangs gets its verdict up to `ready.heal` later.
