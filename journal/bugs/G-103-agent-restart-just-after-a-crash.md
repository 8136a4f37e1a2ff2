# G-103 A hunt can pass if an agent is restarted just after a node's crash

Status: open.

An independent test of the fixes of the fleet found it. A node aborts, and 0.3 s later its machine's agent is restarted. The machine is back at once, but the run is not kept and the hunt passes. This is the old "last 2 s" limit, which hunt.md no longer states.

What it takes: an ordinary restart just after a failure.

Where the cause is: crates/run/agent/src/server/findings.rs:50 reads only results and `confirmed.json`, which is saved later. Fix: also read `logs/n*.exits.jsonl`, and state the limit meanwhile. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/fleet-fixes/known_bug_g_103_agent_restart_just_after_a_crash.py) is expected to fail.
