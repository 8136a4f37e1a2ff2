# X-509 Starved runs made a known failure look more frequent

Status: fixed. X-708 was fixed with it.

An independent tester found it. Six of a gate's runs were starved, and the unchanged build was stopped for a higher rate. In a base, the same would hide a real rise.

A starved run's failure was counted, and its episodes were not. Those after the failure were even taken from the other runs' total. So it was with a simulated run that fell short, and with a run that turned up late.

A failure's rate is now taken over every run that was judged. `uncounted` in `hunt.json` has the runs and the episodes that earn no pass. To leave out the starved runs' failures instead would hide a failure that itself makes a run fall short.

X-708: the hunt said that a starved run was given up for its first reason, which was the known failure. It now names the shortfall.

Tests: `a_failures_rate_is_taken_over_the_starved_runs_too` and `a_starved_hunt_names_the_shortfall_and_not_its_known_failure` in the hunt's simulation.

Cost: none. [A hunt also makes up starved time](../starved-hunts.md).
