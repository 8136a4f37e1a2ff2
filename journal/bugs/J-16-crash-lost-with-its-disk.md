# J-16 A node's crash is lost if its machine's disk is lost before the next poll

Status: open.

A review of the journal listed it, also as W-22. [No tester can know](P-3-crash-lost-with-agent.md) of a crash in its machine's last instant. But the window is 250 ms, or a whole failover of the nemesis, and that much could be known.

Only the nemesis asks for exits. The agent could commit each one, as it does a driver's crash. The next nemesis would then have to date it without the machine's clock, and log it before it logs the node's lost disk, which excuses later exits. No fix has been tried.

Its test, `as_root_known_bug_j_16_a_crash_during_a_failover_of_the_nemesis_outlives_its_machine`, is expected to fail. There a node aborts 1 s before its machine is wiped, while the nemesis is frozen, and the run passes.
