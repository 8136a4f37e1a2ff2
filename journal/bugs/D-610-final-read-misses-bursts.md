# D-610 A store that serves in bursts could be blamed for a final read that missed them all

Status: fixed.

A review of the code found it, as a part of [D-415](D-415-overload-with-no-success.md). The final reads took their requests to be independent. If most keys were read in one burst, the few that were left looked singled out.

One fix was tried and dropped. It blamed a key only after 20 times the longest run of failures that had ended in a success, so one election during the final reads would have excused any dead key.

The significance tests are gone. A key is blamed only if it also fails for a whole limit in which the tester asks for little else ([the design](../availability.md)). An overload that the tester caused is then over, and a key that is asked again
and again meets the next burst. That alone was not enough: a store may serve at random or in bursts with no load at all, and both test stores were blamed for a key with 6 to 13 probes.
So if other keys are served to probes in the same limit, a key needs 14 times as many probes as those took. An election does not excuse a dead key by this, since the other keys then need few probes or none.

Tests: "A read that missed every burst of an overloaded store is served once it is asked alone" in `verdict/tests/golden/scripts/availability/final_reads.txt`, the cases on bursts in `probing.txt`, and the two overloaded stores in `e2e/tests/cheats/every_model.rs`.

The test's store was once blamed for a key whose limit had 1.1 s of probes, all between two bursts. The next burst served other keys after 7 and 27 probes, but came too late to count.
A store that served at random was blamed in the same way, if the other keys had been served just before the last one's limit began.

The cause of both was that only the limit itself was searched for signs of chance. The whole recovery window now is, in two ways. A key needs 14 times the probes of the others that met their limits.
And the probing must have lasted twice as long as any other key kept failing under load, so that it can't have fallen between two bursts. The last three cases of `keys.txt` show both.

Cost: a dead key is `invalid`, and no store failure, if the store also had an outage of over 30% of the limit in that window with no fault in force.
