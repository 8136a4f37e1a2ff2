# M-600 A shrunk plan could cut the power of a leader although its plan allowed only a follower

Status: fixed.

An episode that is drawn for the target `follower` or `leader` is skipped if no leader is known. A shrunk plan's scripts are optional, and for those any node would do.
So the plan could cut a leader's power, and blame a store that tolerates that only on a follower. This was found by reading, and no run showed it.

A shrunk script now needs its roles if the plan limits one of its kinds by role.

Test: `a_power_loss_that_was_allowed_only_on_a_follower_needs_a_known_leader` in `nemesis`.
