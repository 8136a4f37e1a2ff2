# P-501 A script with a role in one group could not name a node of another

Status: fixed.

"Kill ZooKeeper and the broker's follower" was refused with "a role might be bound to n1", although the script's `group` did not hold n1. The rule asked only whether the script had roles.

It now asks whether the node is among `Script::candidates`: the group's nodes, or all nodes if the group has fewer than the script has roles. Regions and zones follow the same rule.
The nemesis ranked membership of the group together with having the step's action, so a role whose action no member had could leave the group. The group now ranks first.

Tests: `plan/tests/group_scripts.rs`, and `e2e/tests/runs/group_scripts.rs`, which also runs the saved schedule.
