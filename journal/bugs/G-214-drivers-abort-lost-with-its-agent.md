# G-214 A driver's abort is lost if its agent restarts during a cut

Status: open.

An independent review of [J-17](J-17-driver-lost-with-what-it-saw.md) found it, and reproduced it on a fleet. The agent keeps the crash only in memory until etcd has it, and the run passes. It could first write it to the run's folder, as it does a node's exits. That is untried.

[Its test](../../tests/known-bugs/fleet/known_bug_g_214_drivers_abort_is_lost_with_its_agent.py) is expected to fail.
