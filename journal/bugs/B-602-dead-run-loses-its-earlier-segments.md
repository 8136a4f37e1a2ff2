# B-602 A run that died on a fresh cluster lost the violations of its earlier segments

Status: fixed.

Three independent tests found it. A local run that was killed in its second segment had no `facts.json`, so `check` took its folder for no run (B-210, B-803).
On a fleet, etcd was restored from a backup of the first segment. `fleet fetch` gave no violation, although `segments/1` had them, and retention then trimmed the only copy.

A run's earlier segments were known only from the list in its facts. A local run's facts were moved aside with their segment, and a fetch preferred etcd's facts to any others. Retention read no segment's result.

`RunDir::facts` adds each segment whose result is in the folder, whatever the facts list (`verdict/src/segments/ended.rs`). Facts of a segment that has ended give way to empty ones for the next. A fetch and a local salvage
take the facts of the latest segment among etcd's, the folder's and the controllers' copies. Each copy of the violations names its segment, so that one segment's journal never judges another's violations.
Retention reads every result in the folder.

Having the command save new facts for each segment was rejected. A command that was suspended through the last segment would overwrite the final facts, and folders of earlier builds would stay unreadable.

Tests: `as_root_a_run_that_dies_on_a_fresh_cluster_keeps_the_violations_of_both`, and `a_run_is_not_trimmed_if_any_other_result_in_its_folder_has_a_failure_or_is_unreadable`.

Cost: `confirmed.json` has a new field, `segments_ended`. A file without it is taken to be of the last segment, as before.
