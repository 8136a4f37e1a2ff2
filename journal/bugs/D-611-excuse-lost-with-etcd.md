# D-611 An excuse that is committed just before etcd is lost is lost too, while its violation is kept

Status: fixed.

This is what [D-540's fix](D-540-violations-kept-without-their-excuses.md) leaves, and a review of the code found it. The copy outside etcd is refreshed every 0.5 to 10 s. Say that it has a violation, that the kill or the host's problem which explains it is committed later,
and that the run's keys in etcd are lost for good before the next refresh. The result then blames a correct store. No whole run has shown it.

One fix was tried: the copy took a violation only with the facts of 2 s later. That covered an excuse that came 0.2 s after its violation, and not one that came 5.2 s after it. No delay is enough, since a node's death is known only when its machine returns, up to 15 minutes later.
A delay also loses every real violation of that last stretch, which is [D-472](D-472-violations-lost-with-etcd.md) again. So it was not kept.

A second fix was tried. The nemesis committed, twice a second, the time up to which it had every node's exits and knew of no outage, and the controller did the same for the hosts' health. The copy kept the earlier of the two times.
Once etcd was lost, the verdict counted the violations only if a witness had ended before that time. A store that corrupts values then went unblamed in two fleet tests, `as_root_a_confirmed_violation_and_the_plan_outlive_the_runs_keys_in_etcd` and `as_root_a_run_that_was_archived_without_its_controllers_machines_gets_their_violations`.
Their violations came 0.4 s and 0.6 s into the run, and the copy had no such time yet. A later violation was not tried. A checker can confirm a violation sooner than the nodes and hosts are accounted for, and the copy is then the same whether or not an excuse was about to follow. A witness of a model that redelivers has no time, so it would never count. So this was not kept either.

The third fix takes the excuses out of etcd. Kills, exits and the hosts' problems are events in the record, and a fetch that finds no result reads them from there. Both the record and etcd must now be lost.

The tests are `as_root_what_excuses_a_violation_outlives_the_runs_keys_in_etcd` in `e2e/tests/fleet/endings.rs`, and the cases of `verdict/tests/golden/scripts/attribution/kills.txt`, whose violation is a kept one.

Left: a node's death is logged only when its machine returns. If the run ends before that, the machine's silence makes it `invalid`, but a violation stands.
