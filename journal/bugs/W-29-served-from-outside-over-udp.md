# W-29 A store that is served from outside its node over UDP passes the pause probe

Status: open.

A review of the documents found it. The probe looks for listeners that no process of the node holds, but only TCP ones. It takes a process that root has put into the node's network namespace. No fix has been tried.
The tester's own UDP sockets are in that namespace too, so a fix would look only at `store.port`.

`known_bug_w_29_a_pause_is_unconfirmed_if_the_stores_udp_port_is_served_from_outside` in `sandbox` shows it.

A relay inside the node is frozen by the pause, so its clients and its peers do meet the fault. That it keeps its data elsewhere can't be known from outside.
