# B-105 Any long episode explained a hung client

Status: fixed.

An independent test of the promises found it. A client hung for good at a damaged value from n1 while n3's clock was wrong for 8 s, and the run passed. The rule looked only at the episode's times.

The event names the operation's node. One fault at that node, with the recovery from it, must span the wait. An unplanned outage must be that node's too. The adapter also reported only its oldest hung operation, so one that was
explained hid the rest.

Test: `an_operation_that_is_never_answered_rules_out_a_pass_unless_one_fault_at_its_node_spans_half_of_its_wait` in `verdict`. It replaces one whose episodes had no faults at all, and keeps its cases.

That left a fault at any node to explain the hang of a client that declares `routes`, and one in an older run, whose event has no node. The rules of G-82 cover both.

Cost: a client with no timeout makes the run `invalid` if its node waits for another that is paused, since the two hangs can't be told apart.
