# G-666 `shrink` dropped `tune.kill.targets`, and reproduced a failure on a correct store

Status: fixed.

An independent test of the operator's tools found it. It is [D-739](D-739-shrink-drops-the-power-limit.md) again, for kills. The search draws crash points on any nodes, and the nemesis gives up those that the targets rule out. `shrink` replayed them with no targets, and killed every node of an in-memory store at once.

A shrunk plan now keeps the targets of `kill` if they limited the original's crash points. The crash points of its scripts are held to them, and to the roles that `power-loss.targets` names, as drawn ones are. What is left of a plan's own script stays exempt, by `ignores_power_limit`.
[A corpus](G-675-corpus-replays-a-forbidden-crash-point.md) had the same mistake.

Tests: `a_shrunk_plan_keeps_the_targets_of_kills_for_the_crash_points_that_were_drawn` in `shrink`, and `the_crash_points_of_a_shrunk_plan_keep_to_the_targets_of_its_kills` in `nemesis/tests/tolerance`.

Cost: a failure that needs a crash point on the leader, in a script of several steps, may no longer shrink if the targets name only the leader. A plan that was shrunk earlier still lacks the targets.
