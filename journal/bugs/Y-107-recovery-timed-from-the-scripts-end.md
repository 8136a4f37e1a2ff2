# Y-107 A recovery is timed from the end of its script, and not from the heal

Status: fixed, except after a disk error, a change of members or a `clock-rate` in the same script.

- **Found by** an independent tester.
- **How it shows.** A script kills a node for 500 ms, and then leaves the store idle for 6 s. The node takes 3 s to come back, and the run passes `objectives.recovery = "1500ms"`. With no idle stretch it is a store failure. A second fault that comes during a slow recovery probably hides it in the same way.
- **Cause.** A recovery window opens only when the whole script has ended (`nemesis/src/episode/readiness.rs`).
- **Fix.** With that objective, each heal that leaves no fault in force opens a window of its own, as a step of a rolling action does (`nemesis/src/episode/timed_heals.rs`). No step waits for it, since that would change the script: the next fault closes the window, which then owes only what was overdue. If the script ends first, the window goes on as the episode's. An idle stretch does wait, since no write could show the recovery in it.
- **Tests.** `a_recovery_is_timed_from_its_heal_although_the_script_goes_on`, `a_successor_ends_the_window_that_a_script_left_open_where_it_began`, and three cases in the golden `availability/objectives.txt`.
- **Cost.** In such a plan an idle stretch begins later by the recovery's length, and readiness is checked between steps, even in an idle stretch.
- **Left out.** After a disk error, a change of members or a fast clock, a correct store may need the restart, the rejoin or the slew that follows the script. Those are still timed from its end. A heal within an idle stretch is timed by readiness alone.
