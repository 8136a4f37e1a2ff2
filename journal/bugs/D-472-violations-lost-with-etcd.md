# D-472 A fleet run lost its confirmed violations and its plan if etcd was restored or rebuilt

Status: fixed.

A tester of the fleet found it. A run had printed a violation, and etcd was then restored from a backup of before the run. The command ended `incomplete` with no violated key. A fetch brought a record with no plan, which `check` and `export` refused, and `fleet attach` exited with 70.

Until the verdict, etcd had the only copy of the plan and of the confirmed violations.

Both controllers now save the run's first facts in their own folders, and then each violation as it is confirmed. The command that follows a run remembers them too. The verdict of a run that died takes the longest list from those and from etcd, and takes the plan from a controller's copy if etcd has none. A list is never replaced by a shorter one, as a restored etcd would give.

Test: `as_root_a_confirmed_violation_and_the_plan_outlive_the_runs_keys_in_etcd`.

Cost: two more watches of etcd for each controller and each command, and a synced write for each change of the list. Such a result is never a pass. The fix left the nemesis's journal in etcd alone, which caused D-540.
