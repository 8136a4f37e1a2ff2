# D-541 A run that was archived while its controllers' machines were away lost its plan and its violations

Status: fixed.

A tester of the fleet found it, in the fix of D-472. etcd was rebuilt, and `fleet fetch --archive` ran while both controllers' agents were down. A second one, after their return, counted their machines as archived without their copies of the plan and the violations. They then pruned the only copies.

A fetch of an archived run left out all of `work/`, and never reached a verdict for such a run.

It now brings the copies from the machines that the archive lacks. It reaches a verdict if the archive is whole and never had one. It also reaches a new one if an earlier fetch made the old one, and the copies have more. A controller's final result is never replaced in this way.

Test: `as_root_a_run_that_was_archived_without_its_controllers_machines_gets_their_violations`.

Cost: up to two small files in the archive for each controller whose machine came late. A verdict that lists violations is not made anew from a folder that lacks the record.
