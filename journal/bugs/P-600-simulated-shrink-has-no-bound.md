# P-600 A simulated `shrink` could take many times its limit

Status: fixed.

The limit bounded only the start of trials, and four things came on top of it.

- When nothing smaller had failed, the run's own plan was run to the end of its load, with hundreds of violated keys, and then replayed. For `rename-before-sync` that had not ended after 250 s on a busy machine.
- A trial that had failed was waited for. A store that crashes at each start takes minutes of true time to reach its verdict.
- The first trial to fail was replayed, and so was the run of the written plan, which had a second control too.
- The default clock left out the time in which a trial had less than a core. A trial's replay and control counted as such time, and the clock stood still until a trial ended.

The limit is now true time, the search leaves room for the last run, and trials that are under way are given up with whatever violation they have confirmed. [The journal](../simulated-shrinking.md#keeping-to-the-limit) has the figures.

Test: `a_trial_that_would_outlast_the_limit_is_given_up` in `e2e`.
