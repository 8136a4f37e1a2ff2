# W-54 A role of an agent without root could read the agent's credentials

Status: fixed.

A review of the documents' warnings listed it. An agent without root is user 0 of a user namespace that has no other user. Its roles stayed that user, with every capability in the namespace.
A role sees only its run's folder and `/proc`, but with those capabilities `/proc/PID/root` of the agent leads to all of the user's files. So a role that had been taken over could get the agent's key, and with it every team's runs.

Such a role now drops all capabilities. The kernel lets no process trace one that has more, or follow its links in `/proc`.

Capabilities belong to threads. A driver starts a thread on the host's network before its first thread enters the run's, which takes a capability. So that thread is started by one that has already dropped its own. Under root nothing changes: `setuid` reaches every thread, and aborts the process if one of them can no longer make that call.

Test: `without_root_no_thread_of_a_role_has_a_capability`, in `e2e/tests/runs/verdicts.rs`.

A first attempt at this fix aborted drivers under root. Refusing to serve a second team was the other option. One team could still have taken the key, and used it at other agents.

Such a role can still signal the user's other processes.
