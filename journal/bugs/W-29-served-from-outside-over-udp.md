# W-29 A store that is served from outside its node over UDP passes the pause probe

Status: fixed.

A review of the documents found it. The probe looks for listeners that no process of the node holds, but only TCP ones. It takes a process that root has put into the node's network namespace.

The probes of a pause, a kill and the other faults on a node's processes now also look for a UDP socket on `store.port` (`sandbox/src/inside/processes.rs`). Other UDP ports are left out, since the tester's own probes have sockets in that namespace.

The test is `no_pause_or_kill_is_confirmed_if_the_stores_udp_port_is_served_from_outside` in `sandbox/tests/faults/exits.rs`, and its control is `a_store_may_serve_its_own_udp_port`. Cost: each such probe reads two more files of `/proc`.

A relay inside the node is frozen by the pause, so its clients and its peers do meet the fault. That it keeps its data elsewhere can't be known from outside.
