# D-20 One stalled agent made a run invalid, if its machine had both the reference clock and a driver

Status: fixed.

On a fleet with three machines for the tester, the agent beside the reference was frozen for 7 s. Two runs of three ended `invalid`: a driver on that machine had sent operations for 3 s after its last exchange of clocks.

Roles renew their leases and watch the coordination store through their agent. The reference stops answering when its lease is in doubt. The driver beside it can't learn of the new reference, and sent until it was fenced.
The rule of [R-4](R-4-untimed-operations-pass.md) then rightly refused those operations, and is unchanged.

A driver could stop whenever its own lease is in doubt and the reference is silent. But an outage of etcd looks the same to it, and the load would then stop 3 s into one, where it goes on for about 12 s. So the driver asks the
run's clocks, which are on two machines, whether their own leases are being renewed. If one is, etcd is up and only this driver is cut off. It then sends nothing, from 0.3 s after its last exchange until it has another, its lease is renewed
or no clock says so any more. In an outage of etcd no clock's lease is renewed, and the load goes on as before.

Tests: `as_root_a_stalled_agent_with_the_reference_and_a_driver_costs_no_verdict` in `losses`, and `a_follower_is_stale_at_once_only_if_it_alone_is_cut_off_from_the_store` in `clock-sync`.

Cost: a clock answers one more call, `ReachesStore`, and a standby now listens.
