# D-20 One stalled agent makes a run invalid, if its machine has both the reference clock and a driver

Status: open.

On a fleet with three machines for the tester, the agent beside the reference was frozen for 7 s. Two runs of three ended `invalid`: a driver on that machine had sent operations for 3 s after its last exchange of clocks.

Roles renew their leases and watch the coordination store through their agent. The reference stops answering when its lease is in doubt. The driver beside it can't learn of the new reference, and sends until it is fenced.
The rule of [R-4](R-4-untimed-operations-pass.md) then rightly refuses those operations. Before that rule the run passed with a note.

A driver could stop sending while its own lease is in doubt and its last exchange is over half a second old. It can't tell a stalled agent from an outage of etcd, so the load would then stop 3 s into such an outage,
where it now goes on for about 12 s. That has not been tried.

The test is `as_root_known_bug_d_20_a_stalled_agent_with_the_reference_and_a_driver_costs_no_verdict`, in `losses`.
