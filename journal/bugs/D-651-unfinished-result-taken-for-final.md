# D-651 A result whose record and evidence were never collected was taken for final, and passed

Status: fixed.

Two testers of the fleet found it. Both controllers' machines were lost after the leader had written `result.json`, and before it had collected the record. The run ended as `incomplete`. Once pruning had cleared the run's keys, or etcd was rebuilt, `fleet attach` exited with 0, although the folder had no manifest and no evidence. The fix of D-590 let that result replace a fetch's `incomplete` as well.

Only a key in etcd said whether a result was finished. Without the key, a fetch took the only `result.json` for final.

The controller now writes `result.json` last, after a fenced commit that shows it still leads. Until then a fleet's result is in `superseded/MACHINE/unfinished/`. An earlier build's result counts only if its machine has the evidence of each checker that it asked, or has checked the record itself. If an earlier build has already archived such a pass, `fleet attach` fails once it sees that the record has no manifest.

Tests: the controller's simulation, whose oracle refuses a result on a machine that is still collecting evidence; `an_earlier_builds_result_is_final_only_with_all_its_evidence`; and `as_root_an_archived_pass_whose_record_has_no_manifest_is_no_pass`.

A third tester found two regressions. Over `--fetch-limit` the evidence was left out before it was looked for, so a finished result became `incomplete`. And a trimmed pass was refused once a recorder's machine had brought back a part of its record.
The tests are `a_result_is_final_although_the_fetch_leaves_its_evidence_out` and `as_root_a_trimmed_pass_stands_although_a_part_of_its_record_has_come_back`.

Cost: a local run that is killed just before its result is saved has no `result.json`, and `faultline check` must give its verdict. There is one more commit and one more write of the result in each run. A run whose etcd is lost while it is being saved is `incomplete`. A pass that an earlier build archived in this way was still shown if its record was trimmed, or was over `--fetch-limit`, until [D-713](D-713-unfinished-pass-without-its-record.md) was fixed.
