# B-608 A run that died lost the crash that it had announced

Status: fixed.

Independent tests of the fleet and of the documented limits (B-804) found it. A run announced a crash, and was killed or cancelled by force 12 s later. Its result had no store failure, and said that the node's machine "never reported its health".
Retention then trimmed the crash's logs and its saved disk.

The store is blamed for a crash only if its machine was found healthy afterwards. The controller checked each machine every second, but kept the time in memory, and logged it only every 30 s.

Before it [announces](B-807-violation-printed-before-it-was-saved.md) a store failure, the leader has the nemesis flush its events, checks the nodes' machines, and commits those checks. So each copy can judge the crash by itself.
A missed recovery was lost for another reason: only the operations show it, and a record with no manifest is not checked. So the leader also commits the first 8 misses, and the verdict takes those if the record has a gap.
Retention spares a run whose folder has such a copy, which covers the runs that earlier builds archived.

Tests: `a_failure_can_be_judged_on_two_machines_before_any_status_shows_it`, `a_missed_recovery_is_the_stores_failure_although_the_run_dies_before_its_record_is_sealed`, and `as_root_a_crash_is_the_stores_failure_although_the_run_dies_as_soon_as_it_has_said_so`.

Cost: a crash is shown later by four times `tester.skew_limit`, which is 0.4 s by default, so that the check is certainly after it. A node's machine that is silent adds 5 s. The run's state is committed once more for each second that has a new store failure.
