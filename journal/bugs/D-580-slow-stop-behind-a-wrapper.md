# D-580 A server that needs over 5 s to stop, behind a wrapper that catches SIGTERM, is blamed for what it did not save

Status: fixed.

A tester of the faults found it, with one `restart` in a plan with no kills. The store saves its data at SIGTERM in 6 s, of the 10 s that it is allowed, and got a violation in two ways:

- Behind `bash -c "trap 'rm -f pid' EXIT; server; true"`, since a trap on `EXIT` makes bash catch SIGTERM. The server gets its signal after 5 s, and is killed 5 s later. Without the trap, the run passes.
- Behind a wrapper that passes the signal on and exits, if the server exits with 0 at a second SIGTERM. Init sends that after 5 s.

The cause was what remained of [D-480](D-480-restart-behind-a-shell.md). Init can't tell whether a wrapper has passed the signal on, so it waited for 5 s and then sent its own. The nemesis counted its 10 s from the first signal.

Init now waits for the whole 10 s, so a server that was passed the signal gets a second only when it would otherwise have been killed. The node reports how late the server's own signal is, and the nemesis counts the 10 s from that.
Each further wrapper that catches the signal adds 10 s, up to 45 s in all. Excusing later losses after a signal that may have been a second was rejected: it would hide every real loss behind a trap on `EXIT`.

The tests are `a_server_behind_a_wrapper_that_catches_sigterm_may_take_6_s_to_stop` in `sandbox/tests/faults/lifecycle.rs`, and `the_time_to_stop_counts_from_the_servers_own_sigterm` in the nemesis.
The first replaces the test of the open bug, which allowed 10 s from the wrapper's signal. It allows what the nemesis does, and adds a wrapper within a wrapper.

Cost: behind a wrapper that catches SIGTERM and does not pass it on, a restart takes 10 s in place of 5 s. A wrapper that starts the server with `exec` avoids that.
A wrapper that neither passes the signal on nor ends is still killed with its server after 10 s, since that store does not stop at SIGTERM.
