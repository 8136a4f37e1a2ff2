# G-13 A SIGHUP from the host was a crash

Status: fixed.

An independent test of the core found it. The host ended a correct store with SIGHUP, and the run was a `store-failure`. Init asked who had sent only a SIGTERM or a SIGKILL.

A SIGHUP, a SIGINT or a SIGQUIT from the host is an incident too. Without BPF, death by SIGHUP or SIGINT is inconclusive.
The tests are "The host ended the store with a SIGHUP" and the two cases after it in the golden `attribution/exits.txt`, and
`as_root_a_supervised_servers_death_by_a_signal_is_reported_unless_it_is_a_sigterm_from_inside` in the sandbox. Any other signal from the host, such as SIGABRT, is still a crash.
