# L-1 A kind of fault counted although only a sidecar met it

Status: fixed.

A slow disk reached only a group that serves no client. That confirmed the kind, and the run passed with a note. Kinds were counted for the store as a whole.

Each kind in `faults.kinds` must now reach every group that serves, by [the record of which nodes met it](N-24-one-node-confirms-all.md). A group's new `exempt` field lists the kinds that need not. Damage is not owed to a group that tolerates none. With `kinds = "all"`, a disk fault that the group was given and never met goes to `kinds_left_out`, as it does for a store of one group.

That rule alone would make correct stores invalid by chance, since a scheduler may draw a kind only for other groups. So `nemesis/src/schedule/owed.rs` aims each missing kind at its group after the scheduler's last turn, up to 4 times. The cost is a load that lasts longer by those faults.

The tests are `a_kind_that_only_a_sidecar_met_does_not_count_unless_the_group_is_exempt` and `a_kind_that_was_drawn_only_for_sidecars_is_then_aimed_at_the_group_that_serves` in `nemesis/tests/reach`. The first fails without the rule, and the second without the aim. `a_group_is_not_credited_with_a_disk_fault_that_only_another_met` in `verdict/tests` covers the note, which had no test. The cheat `deployment/only-the-sidecar-syncs` is no longer admitted.
