# X-409 `watch` on one node with only kills could never pass

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** Every run was `invalid`, with a reason that named nothing to change.
- **Cause.** A pass needs an event from a poll that began during a fault, and a dead node gives none.
- **Fix.** No store can meet such a plan, so it is refused, with the advice to add `pause` or nodes. Dropping the obligation would have loosened a rule for a pass.
- **Tests.** `some_fault_must_leave_a_node_that_can_deliver_an_event`.
- **Cost and limits.** A plan with scripts is not refused, so that a violation can still be shrunk to one kill. A correct store is still `invalid` under it.
