# A-17 A node from which the store had moved all of its data made a correct store's run invalid

Status: fixed.

The reason was "no operation succeeded on n2". A few requests to n2 failed early in a recovery window, the store then moved n2's replicas away, and the drivers sent it nothing more.
The nemesis waited only for the nodes that the adapter found in some shard, but the verdict's rule demanded an answer from every node that had been asked. Two judges had different data.

The nemesis now logs the set of nodes that it waits for, and the one judge demands an answer only from a node that is a member when its limit or its window ends.

Tests: "A node from which the store has moved all of its data owes nothing" in `verdict/tests/golden/scripts/availability/services.txt`, and the two cases after it.
