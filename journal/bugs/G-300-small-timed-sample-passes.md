# G-300 A few seconds with no lag stood for the latency of a whole load

Status: fixed.

Repeated runs of a test on overloaded cores found it. A store with a stalling node passed its limit, in a run whose two drivers had lagged for 17.8 s between them. The operations that no lag touched could show that the limit was met, however few of all they were.

They must be a quarter of all. Otherwise the run is `invalid`, unless all its operations meet the limit.

The test is "The little time in which no driver lagged does not stand for the whole load" in the golden `availability/objectives.txt`, which passed without the fix.
