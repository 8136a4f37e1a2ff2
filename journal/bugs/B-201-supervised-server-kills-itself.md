# B-201 A supervisor hid a SIGKILL from inside the node

Status: fixed.

An independent test of the verdict found it. A server in a restart loop killed itself three times. The run passed, and its result listed nothing. With no supervisor it was `invalid`.
Init dropped each "orderly" exit of a supervised server that the host had not caused, and SIGKILL and SIGQUIT counted as orderly.

Init reports both, unless the tester is stopping the store, and the verdict judges them as it does without a supervisor. A SIGQUIT is a crash. A SIGKILL makes the run `invalid`: BPF shows
the processes that send one, but can't rule out the kernel. A supervisor may still restart its server with SIGTERM, SIGINT or SIGHUP.

The tests are "A supervisor does not hide a SIGKILL from inside the node" and "Nor a SIGQUIT" in the golden `attribution/exits.txt`, and
`as_root_a_supervised_servers_death_by_a_signal_is_reported_unless_it_is_a_sigterm_from_inside` in the sandbox. That test and two others had asserted that the kill goes unreported.
The cost is that without BPF, the host's SIGKILL of a supervised server makes the run `invalid`, as that of any other server does.
