# J-64 On a kernel that can't destroy closed sockets, a server that could not bind after a power loss was blamed

Status: fixed.

A review of the journal found it (also W-65). It is what [A-3](A-3-sockets-survive-a-power-loss.md) left. A socket in `TIME_WAIT` outlives the power loss on such a kernel, so a server that binds without `SO_REUSEADDR` exits at its next start.

Init now keeps the ports of the sockets that it could not destroy, and tries to bind each before every start (`sandbox/src/network/held_ports.rs`). The trial has `SO_REUSEADDR`, so it fails only if the store's listener lacked that.
Init then records [a deviation](../deviations.md), and a crash or hang of that start is inconclusive. A store that sets the option is judged as on any kernel.

Waiting for the sockets to expire was rejected: each power loss would last 60 s or more, whatever the plan says. Setting the option for the store would hide a real failure to restart after a kill.

The test is `as_root_a_socket_that_outlives_a_power_loss_is_a_deviation_only_if_it_keeps_the_server_from_its_port` in `sandbox/tests/faults/outages.rs`. A preloaded library imitates the kernel, and no real one was tried.

Cost: such a run is `invalid`, since the store can't be started there as it would be after a real power loss. A second port of the store's that lies in the ephemeral range is not tried.
