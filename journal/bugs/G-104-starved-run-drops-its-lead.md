# G-104 A hunt discarded a starved run together with its lead

Status: fixed.

A test of the fixes of the fleet found it. A run at speed had a crash and a replaced cluster, on saturated cores. All its reasons were shortfalls, so it was made again, and the hunt passed with no replay.

A run with a lead no longer counts as starved. It has no test in the suite yet.
