# KN-1 A second bug with a known signature, circumstances and rate gets through a gate

Status: open. KN-2 is its counterpart for a signature that the plan lists.

An audit found it, and an independent tester saw it again: a planted bug spoiled 32, 27 and 10 keys in three runs, where no run of the base had over 5, and the gate exited with 0.

A gate compares how often a failure begins, and in which circumstances. It does not compare how many keys it spoils.

That count could be a fourth rule. But a base's runs often end at their first failure while a gate's go on, and each run draws its own rate, so an unchanged build's counts differ too. The rule needs a count for each episode, and limits from `bench/gate`. It has not been tried.

Test: `known_bug_kn_1_a_known_failure_that_spoils_far_more_keys_is_new`, in the hunt's simulation.
