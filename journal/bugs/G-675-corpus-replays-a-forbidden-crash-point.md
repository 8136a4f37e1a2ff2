# G-675 A corpus replayed crash points that `tune.kill.targets` rules out

Status: fixed.

An independent test of the operator's tools found it. After `hunt --shrink --corpus`, the next hunt killed every node of a correct in-memory store, and gave a violation.

A shrunk script [may have crash points](G-666-shrink-drops-the-targets-of-kills.md) that the nemesis had given up. The corpus adds it to the plan's own scripts, which the targets don't limit.

A failure that has a crash point is no longer replayed if the targets of `kill` limit the plan's crash points. That covers the corpora that exist.

Test: `a_crash_point_is_not_replayed_where_it_would_escape_the_targets_of_kills`, in `cli/src/corpus.rs`.

Cost: such a plan does not begin with those failures, even if they kept to its targets.
