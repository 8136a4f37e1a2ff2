# X-504 A fix was confirmed on another engine than the one that measured its failure

Status: fixed.

An independent tester found it. `shrink` measured a slow, CPU-bound restart on the real engine. `hunt --confirm --engine simulated` then confirmed a fix of the unchanged store, since computing takes no simulated time.

`--confirm` refused another rate or duration, but not another engine. It now refuses any engine but the shrunk plan's own.

Test: `the_guide_leads_from_the_hunt_to_the_commit_and_the_confirmed_fix`, in `e2e::tools`.

Cost: none.
