# X-110 A nemesis that took over in the final reads restarted no node

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** The nemesis was killed as the drain began, and the host then killed a node. The drain stalled, and a correct store was `invalid`.
- **Cause.** The watchdog started at `Begin` or `Finish`, and the controller sends neither after the last heal.
- **Fix.** It also starts when the controller asks after the nodes, which it does every 1 to 10 s from the load's start.
- **Test.** `a_nemesis_that_takes_over_after_the_last_heal_restarts_a_node_that_stops`.
