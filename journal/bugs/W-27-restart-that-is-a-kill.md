# W-27 A `restart` that ended in a kill was confirmed, and its losses were blamed

Status: fixed.

This is also J-62 and W-57, from reviews of the documents and the design. A store that had not stopped 10 s after SIGTERM was killed, and the action counted. So one that ignores SIGTERM passed with its orderly stop untested,
and one that needs longer got a violation for what it had yet to save, in a plan with no kills.

A store has `ready.heal` to stop, or 10 s if that is longer. The kill is logged first, as `StopForced`, and is judged like any other kill that no step made. The action is unconfirmed, and says what to change.

The tests are `a_restart_that_ends_in_a_kill_is_unconfirmed_and_excuses_a_loss_unless_the_plan_kills` and `a_store_may_take_as_long_to_stop_as_to_recover` in `nemesis`. The audit's `ignores-sigterm` expects `invalid`.

Cost: one new event, and such a store's run takes four such waits to end `invalid`. A server whose wrapper has exited still gets init's own SIGTERM after 10 s ([D-580](D-580-slow-stop-behind-a-wrapper.md)).

Each new test was seen to fail with the fix taken out.
