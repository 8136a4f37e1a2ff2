# G-313 Power cuts that followed one another were not limited

Status: fixed.

An independent test of the faults found it by reading. [N-29](N-29-crash-points-cut-all-power.md) limited only the cuts that overlap. A second minority could lose power as soon as the first had restarted, before it had got back what it lost.

The targets of `power-loss` limit all the nodes that one drawn episode cuts. A step beyond that is given up. A round, which may be a kind's only turn, does not put two kinds that kill into one episode of such a plan.

The test is `the_power_cuts_of_one_episode_add_up_although_each_is_healed_before_the_next` in `nemesis`. Such plans get fewer power cuts, and a shrunk plan that relied on more no longer shows its failure.

Each new test was seen to fail with the fix taken out.
