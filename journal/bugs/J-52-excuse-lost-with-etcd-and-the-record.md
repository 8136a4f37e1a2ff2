# J-52 A kept violation loses its excuse if etcd and the record are both lost

Status: open.

A review of the journal found it. A host's trouble is reported within a second, and the controllers' copy has a violation as soon as it is confirmed. If etcd and the record are lost in between, the result lists a violation that the trouble may explain.
Its verdict is `incomplete` either way.

[Two fixes have failed](D-611-excuse-lost-with-etcd.md). The copy is the same whether or not an excuse was about to follow, so any fix also withdraws the real violations of that second. What is left to try is to confirm a violation only after a check of every node's host.

`known_bug_j_52_a_kept_violation_needs_a_report_of_its_hosts_health` is expected to fail.
