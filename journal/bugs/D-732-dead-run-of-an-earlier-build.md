# D-732 A run that died under an earlier build lost its violation and its facts, and could not be archived

Status: fixed.

A tester of upgrades found it. A run confirmed a violation and died with its machines, and the fleet was upgraded. A fetch then gave a result with no violated key and no faults, and `fleet fetch --archive` failed every time.

The controller's state in etcd had gained fields with no default, so the earlier build's value was malformed. That build also kept its one violation under `first-violation`, which nothing read any more.

Every field of the state now has a default, and a dead run with no other violation takes that one. The verdict of a dead run is never a pass, so no default can earn one.

The test is `a_run_of_an_earlier_build_keeps_its_state_and_its_violation`.
