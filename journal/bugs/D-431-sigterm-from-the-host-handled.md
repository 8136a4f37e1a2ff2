# D-431 A store that handled a SIGTERM from its host, and exited with a status of its own, was blamed for a crash

Status: fixed.

A review of the limits found it. [N-21](N-21-signal-from-the-host.md) excuses only an exit by the signal itself, but most stores catch SIGTERM and exit with 0.

Init now counts, by two tracepoints, the SIGTERMs that the node's processes send and those that their handlers are given (since replaced: see [D-620](D-620-host-signal-without-bpf.md)). An excess came from outside the node. An exit with a code under 128 after one is then treated as N-21's are: the run is `invalid`, and the loss of data is not blamed if the plan has no kills. An abort is still a crash. [D-435](D-435-sigterm-that-no-counter-sees.md) has what the counters miss, and what replaces them where BPF is allowed.

Excusing every exit of a store that catches SIGTERM was rejected, since every Go program does. Tracing every store for the sender's id would put init in the path of all its signals.

The tests are `as_root_an_exit_tells_of_a_sigterm_from_the_host_and_of_no_other` in `sandbox/tests/faults/exits.rs`, and those with `sigterm_from_the_host` in their names in the nemesis and the verdict.

Cost: two counters for each node, which took about 0.3 s to open and close on a loaded machine.
