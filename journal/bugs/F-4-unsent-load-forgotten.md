# F-4 A new controller forgets the load that lost drivers left unsent, and an invalid run passes

Status: fixed. Also reported as P-6.

Starved drivers left 80% of the load unsent, and were replaced. When the leading controller was lost too, the run passed.

The rule on unsent load adds up the drivers' counts, which were only in the leader's memory. A successor could ask the live drivers again, and not the
lost ones.

The leader now commits every driver's counts once a second, when the drivers stop and when they close their streams. A successor, and the command of a
run that has no controller left, start from those counts. [The inputs of a verdict](../../crates/check/verdict/README.md#the-inputs-of-a-verdict) lists every other input, and
where it is durable.

The simulation's `no_loss_of_roles_hides_unsent_load` loses the roles of one kind and then the leader, in each phase. Without the fix, 9 of its 30
runs pass.

The cost is a second write to the coordination store each second, of about 120 bytes a driver.

What a driver missed after its last answer to a poll died with it, and counted only as a stall, which needs every driver to be silent. So a run in
which one of two drivers was always frozen or being replaced passed with 62% of its load. After the loss of a driver, all that neither the counts nor
the record show as delivered now counts as unsent, less 5 s of one driver's share for one failover.
With only 1 s allowed, a single loss made a 15 s run on an overloaded machine invalid. The test is
`the_share_of_a_slot_whose_driver_was_lost_counts_as_unsent`, in `verdict/tests/clients.rs`.
