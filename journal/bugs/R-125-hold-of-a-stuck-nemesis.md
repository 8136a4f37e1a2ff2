# R-125 A hold that could never take effect kept the load from ending

Status: fixed.

- **Found by** a review.
- **How it showed.** It was not seen in a run. An idle stretch that came due after the store had failed to recover would have prolonged the load by minutes.
- **Cause.** The load's end waited for the hold, which a nemesis that has stopped waiting for the store never honours.
- **Fix.** The nemesis reports `ignores_holds`, and the controller then gives the hold up.
- **Test.** `a_nemesis_whose_store_has_not_recovered_says_that_it_ignores_holds`.
