# J-42 A team could make its role dial any port of a fleet's machine

Status: fixed. Also called W-50.

Roles listened on any free port, so after [S-11](S-11-role-dials-for-a-team.md) a role could check only the host of an address that its team had written.

Roles and hunters now listen on a port from 61000 up, which Linux does not give out by default, and dial only those ports and the agents' (`coordination/src/fleet_hosts.rs`).
We did not have agents publish each role's port: that is a write to etcd for each role, and a read before each first connection.

Test: `a_role_dials_no_other_service_of_a_machine_of_the_fleet`, in `coordination`.

Cost: a machine has at most 4,536 roles at once. A service that the operator puts on one of those ports can still be sent a TLS handshake.
