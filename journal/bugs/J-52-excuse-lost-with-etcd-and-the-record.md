# J-52 A kept violation loses its excuse if etcd and the record are both lost

Status: fixed.

A review of the journal found it. A host's trouble is reported within a second, and the controllers' copy had a violation as soon as it was confirmed. If etcd and the record were lost in between, the result listed a violation that the trouble may explain.

[Two fixes had failed](D-611-excuse-lost-with-etcd.md), since a violation was shown before the hosts were accounted for, and any rule then dropped violations that the user had seen. The leader now checks the nodes' hosts before it shows a violation, as it does for a store failure.
So the verdict can ask for that check: if the record has a gap, it restores a violation only if some node's host was checked after the witness's last operation began. The others are counted in a reason, and stay in the run's facts. The verdict is `incomplete` either way.

Test: `a_kept_violation_needs_a_later_report_of_the_hosts_health`, in `verdict/tests/golden/main.rs`.

Cost: a real violation that was never shown is only counted if the record and the controllers are lost just after it. So is one in such a folder of an earlier build, which made no check.

The comparison allows three times `tester.skew_limit`, so that no violation that was shown is left out. A check that came that much earlier also counts, and so does any for a witness that was too large to keep.
