# D-214 An action that never asked the store was confirmed, if another group had a real one of the same name

Status: fixed.

Two groups each declared `vacuum`, and the second's only printed a number. The run passed. The trial with no network of [L-2](L-2-probe-never-asks-the-store.md), and the test that a probe can fail, were made once for each name.

They are now made once for each name and set of commands. Groups that share an action's commands still share both.

The test is `an_action_is_tried_with_no_network_although_another_group_has_one_of_that_name` in `tests/e2e/tests/runs/lifecycle.rs`.
