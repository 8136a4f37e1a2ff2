# D-672 Of etcd's two pairs for one key, only the last was judged

Status: fixed.

A tester of the clients found it. A proxy put a damaged copy of the pair first in 1 reply in 20, and the run passed. The adapter took the last pair of a read, of a refused swap and of a lock's keys. `examples/adapters/etcd.py` took the first.

A second pair now rules out a pass. The last is still recorded, so a violation that it proves is still reported. The example answers `unreadable`. The test is `etcd_with_two_pairs_for_one_key`, which does not cover the example.

Cost: with the example, a damaged first pair of two makes the run invalid, where it was a violation.
