# J-52 A kept violation loses its excuse if etcd and the record are both lost

Status: open.

A review of the journal found it. A host's trouble is reported within a second, and the controllers' copy has a violation as soon as it is confirmed. If etcd and the record are lost in between, the result lists a violation that the trouble may explain.
Its verdict is `incomplete` either way.

[Two fixes have failed](D-611-excuse-lost-with-etcd.md). The copy is the same whether or not an excuse was about to follow, so any fix also withdraws the real violations of that second.

Since [G-291](G-291-violation-withdrawn-by-a-later-loss.md) the copy waits for a check of the hosts, for up to 5 s. So the bug now also needs the leading controller, or the troubled machine, to be silent for that long.

A third fix was undone. It listed a kept violation only if the facts showed a check of the hosts after it. Earlier builds made no such check, so their folders lost violations that they had shown, as two tests of `analysis/tests/clocks.rs` found.
What is left to try is to mark the copy that was saved without a check.

`known_bug_j_52_a_kept_violation_needs_a_report_of_its_hosts_health` is expected to fail.
