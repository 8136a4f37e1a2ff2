# X-814 A new checker was put beside the leading controller while machines were free

Status: fixed, as to where a checker goes. The pace of faults is another matter.

An independent tester found it, in a run of 90 minutes on one-core machines. A checker's machine was destroyed, and the successor went to the leading controller's. It read the whole record again there, the machine had no idle time, and the faults fell from about 130 a minute to 23.

There were two causes. The ranking of machines weighed a leading controller as it does a clock. And the three free machines were the fleet's and not the run's: only a fresh cluster ever took a spare.

The leader now weighs three times as much. A checker's successor still starts at once, on the best machine that the run has. If it shares that with any role but a clock, it is moved within its first two minutes to a machine where it does not.
If there is none and the run has lost a machine, the run swaps that for a free one of the fleet's (`controller/src/spare_machine.rs`).

- The swap can't be undone, so it waits until every frame has its copies, and until the recorders have one healthy machine more than they need.
- A spare hosts only checkers. The leader watches the health of the machines in the run's spec, and a driver on any other could get the store blamed for its host.
- Waiting for the spare before starting the checker would save a restart, but a machine leaves the fleet only after 10 s, and most lost checkers have not lost their machines.
- Drivers, recorders and the nemesis are not moved. Each move would be an incident or would cost a copy, and none of them has an hour's work to catch up.

Test: `a_checker_whose_machine_is_lost_ends_up_alone_on_a_spare`, in the controller's simulation. Its oracle wanted the event "rejoined" for each machine that enters the layout. It now wants "took the place of" for one that is not in the spec.

Cost: the checker starts twice. A machine that was only cut off for over 10 s may have been swapped out when it returns, and its logs are then fetched as a lost machine's are.
