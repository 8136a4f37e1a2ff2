# D-624 A planned power loss was taken for a stop from outside, and a violation was withdrawn

Status: fixed.

A tester of the faults found it, with a store that never syncs, behind `sh -c`. The host signalled an idle helper, and seconds later a planned power loss killed the server. The verdict was `invalid` in place of a violation.

The cause was [D-623](D-623-server-answers-a-power-loss.md)'s: init judged the status that its own SIGKILL had given the server. [The count of the host's signals](D-435-sigterm-that-no-counter-sees.md) covers the whole node, so that stop was put down to the host. The same fix cures both.

The test is `as_root_a_power_loss_is_no_stop_from_outside_after_the_host_has_signalled_a_helper` in `sandbox/tests/faults/exits.rs`.

A signal from the host still counts until the store's next start, so it also puts in doubt a later stop that the store itself causes. To forget it at a server's exit could lose a signal that was sent to the next server.
