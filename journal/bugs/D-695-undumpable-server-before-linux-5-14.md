# D-695 Without root before Linux 5.14, the crash of a supervised server that is not dumpable passed

Status: fixed.

The fix of D-664 left this case, and said so. On Linux 5.12 and 5.13, init may read neither `fd` nor `fdinfo` of such a server, so it never watched it.

Init now reports a problem of the new cause `hidden-server` when the store's port is open, no process that it can see holds it, and it may not list the descriptors of some process other than the first.
The run is then `invalid`, and the reason says to use root or a newer kernel. The problem withdraws no violation and no store failure.
Init looks only if its own `fdinfo` has no `ino`, which Linux 5.14 added, and root may list any process's descriptors.

The cost: on those two kernels and without root, such a store is `invalid` even if it never crashed. So is one whose first process is the server, if both it and another of its processes are not dumpable.

The tests are `before_linux_5_14_a_supervised_server_that_init_cannot_find_is_reported` in `sandbox/tests/faults/exits.rs` and `a_server_that_could_not_be_watched_rules_out_a_pass_and_excuses_nothing` in `verdict/tests/hosts.rs`.
The first imitates the old `/proc` with a preloaded library. Nothing was run on a real kernel of that age.
