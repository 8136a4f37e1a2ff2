# D-580 A server that needs over 5 s to stop, behind a wrapper that catches SIGTERM, is blamed for what it did not save

Status: open.

A tester of the faults found it, with one `restart` in a plan with no kills. The store saves its data at SIGTERM in 6 s, of the 10 s that it is allowed, and got a violation in two ways:

- Behind `bash -c "trap 'rm -f pid' EXIT; server; true"`, since a trap on `EXIT` makes bash catch SIGTERM. The server gets its signal after 5 s, and is killed 5 s later. Without the trap, the run passes.
- Behind a wrapper that passes the signal on and exits, if the server exits with 0 at a second SIGTERM. Init sends that after 5 s.

The cause is what remains of [D-480](D-480-restart-behind-a-shell.md). Init can't tell whether a wrapper has passed the signal on, so it waits for `GRACE`, in `sandbox/src/inside/orphans.rs`, and then sends its own.
The nemesis counts `STOP_TIMEOUT` from the first signal, and only an exit with an error is put in doubt. A wrapper that starts the server with `exec` avoids both.

No fix has been tried. One could count `STOP_TIMEOUT` from the server's own signal, and put later losses in doubt if init may have repeated the signal and the plan has no kills.

The test is `known_bug_d_580_a_server_behind_a_wrapper_that_catches_sigterm_may_take_6_s_to_stop` in `sandbox/tests/faults/lifecycle.rs`. It shows both ways in the sandbox alone, so a fix in the nemesis or the verdict needs a test of a whole run in its place.
