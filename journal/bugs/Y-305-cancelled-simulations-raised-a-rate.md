# Y-305 Cancelled simulations raised a known failure's rate

Status: fixed, with X-509.

An independent tester found it. A gate of unchanged files said that a known failure had become more frequent: 4 of 4 episodes against 4 of 28.

The hunt counted the failures of the simulations that it had cancelled, and not their episodes. The fix of X-509 adds the episodes of every run that earns no pass to the measure of a rate. Its test is `a_failures_rate_is_taken_over_the_starved_runs_too`. Since Y-306, a gate with a known loss does not cancel those runs at all.
