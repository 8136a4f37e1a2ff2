# D-611 An excuse that is committed just before etcd is lost is lost too, while its violation is kept

Status: open.

This is what [D-540's fix](D-540-violations-kept-without-their-excuses.md) leaves, and a review of the code found it. The copy outside etcd is refreshed every 0.5 to 10 s. Say that it has a violation, that the kill or the host's problem which explains it is committed later,
and that the run's keys in etcd are lost for good before the next refresh. The result then blames a correct store. No whole run has shown it.

One fix was tried: the copy took a violation only with the facts of 2 s later. That covered an excuse that came 0.2 s after its violation, and not one that came 5.2 s after it. No delay is enough, since a node's death is known only when its machine returns, up to 15 minutes later.
A delay also loses every real violation of that last stretch, which is [D-472](D-472-violations-lost-with-etcd.md) again. So it was not kept.

A fix would have the nemesis and the controller commit the time up to which every node and host has been accounted for, and would count only the violations before that.

Test: `known_bug_d_611_a_violation_is_not_kept_without_an_excuse_that_came_just_before_etcd_was_lost` in `controller`.
