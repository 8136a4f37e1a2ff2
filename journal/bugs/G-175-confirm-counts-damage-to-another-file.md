# G-175 `--confirm` counted runs whose steps were not those of the plan

Status: fixed.

An independent test of the operator's tools found it. A new build kept its bug, and only renamed the file that the shrunk plan's `bit-flip` names. The flip fell on another file, and the fix was confirmed, in 2 tries of 2.
By reading, it also found that steps counted in the wrong order, on too few nodes, or each in another episode.

`--confirm` had its own rule (G-48): each step was confirmed in some episode. It lacked all that B-701, B-706 and B-709 had added for required scripts. And the nemesis noted no deviation for an optional script, which every shrunk one is.

That rule is gone. `--confirm` uses the journal's rule for required scripts, and the nemesis notes an optional script's deviations too: another file, or a step that took effect after those that were to follow it. They cause no retry, and the run itself still passes.

Requiring half of each planned overlap too was tried, and taken out. An optional script does not wait for its overlaps, so a replay on a correct store lost 9 of them in 10 episodes on a busy machine. The shrunk plan's failure rate was measured with the same lateness.

Tests: `nemesis/tests/shrunk/`. Those of the file and the order failed with the new rule alone, before the nemesis noted anything.

Cost: the search may arm a fault on more nodes than ever meet it, as it did for 2 of the 41 faults of one run. If shrinking keeps such a step, `--confirm` is `invalid` until the step is aimed at the nodes that its message names.
