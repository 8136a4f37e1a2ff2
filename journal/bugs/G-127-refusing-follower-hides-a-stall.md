# G-127 Followers that refuse hid a stall of their leader

Status: fixed.

An independent test of the core found it. The leader answered nothing for 6 s of a load of 20 s, its followers refused every request at once, and the run met "95% within 100 ms". Any refusal showed that the store had not stalled.

The drivers [follow each node apart](B-401-latency-limit-ignores-stalls.md). The same run is a `store-failure`, with 2,052 slow requests of 7,371.

The test is "A node that refuses hides no stall of the others" in the golden `availability/objectives.txt`.
