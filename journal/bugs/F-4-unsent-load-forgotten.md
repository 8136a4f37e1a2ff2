# F-4 A new controller forgets the load that lost drivers left unsent, and an invalid run passes

Status: fixed. Also reported as P-6.

Starved drivers left 80% of the load unsent, and were replaced. When the leading controller was lost too, the run passed.

The rule on unsent load adds up the drivers' counts, which were only in the leader's memory. A successor could ask the live drivers again, and not the
lost ones.

The leader now commits every driver's counts once a second, when the drivers stop and when they close their streams. A successor, and the command of a
run that has no controller left, start from those counts. [The inputs of a verdict](../../docs/design/verdict-inputs.md) lists every other input, and
where it is durable.

The simulation's `no_loss_of_roles_hides_unsent_load` loses the roles of one kind and then the leader, in each phase. Without the fix, 9 of its 30
runs pass.

The cost is a second write to the coordination store each second, of about 120 bytes a driver. What a driver missed after its last answer to a poll
dies with the driver, and counts only as a stall.
