# D-434 Before Linux 7.0, a team's store could open a vsock socket through `io_uring` or the 32-bit `socketcall`

Status: fixed.

A review of the limits found it, by reading alone. A filter can't see the family of such a socket, and only Linux 7.0 confines vsock to a network namespace. The advice was to give such machines no vsock transport. But any user's first socket loads the modules, on Linux 7.0 too.

A fleet's agent now checks at its start whether vsock is loaded or could be, with no namespace to confine it (`sandbox/src/vsock.rs`). If so it denies `io_uring_setup`, and the `socketcall` that makes a socket, to itself and all that it starts. It logs that, with the remedy. A run on one machine is left alone, since its store is the user's own.

The test is `rings_are_denied_only_where_a_store_could_reach_the_machines_vsock`, on made-up files of `/proc`. It opens no vsock socket, and does not try `socketcall`. It fails without the filter, but not if the agent never asks for one.
`as_root_an_agent_denies_rings_on_a_machine_that_does_not_confine_vsock` starts an agent, and fails then.

Cost: on such a fleet, a store that needs `io_uring` or 32-bit sockets can't start, until the operator loads vsock on Linux 7.0, or leaves it unloaded and sets `kernel.modules_disabled`.
