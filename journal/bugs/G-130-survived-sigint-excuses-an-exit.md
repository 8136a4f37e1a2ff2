# G-130 A SIGINT that the store survived excused a later exit

Status: fixed.

An independent test of the core reproduced it. A store handled the host's SIGINT, served for 6 s more, exited with 0 by itself, and passed. [G-92](G-92-survived-sighup-excuses-an-exit.md) had left SIGINT and SIGTERM to account for any later orderly exit.

Init notes that the store still listens on its port 2 s after such a signal. A later exit is then inconclusive: a store that ignored the signal and one that was slow to obey it look the same.
A first version allowed any exit within 10 s. That left this very case, and would have made the run of a store that closes its port and needs 15 s `invalid`.

The tests are `as_root_a_sigint_accounts_for_a_slow_exit_only_if_the_store_stopped_listening` in `sandbox`, and the first case of `attribution/exits.txt`.
Cost: an exit's `outside_signal` has a new value. If the host stops a store that keeps its port open for over 2 s, the run is `invalid`.

Each new test was seen to fail with the fix taken out. The script that showed the bug on the real programs no longer does.
