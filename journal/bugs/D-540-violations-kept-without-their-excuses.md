# D-540 After etcd was lost, a correct store was blamed for violations that the run would have withdrawn

Status: fixed.

A tester of the fleet found it, in the fix of D-472. The host killed the servers of a store that keeps nothing through a restart, under a plan with no kills. etcd was then rebuilt. The result listed over 30 violated keys and no kill, where a cancelled run listed none and named the kill. The store's own failures were lost too.

The copy outside etcd had the violations, but not the journal or the hosts' health, by which the verdict withdraws them. A local run's `confirmed.json` had the same gap.

The copy now also has the journal, the hosts' health, the clients' failures, the times of the load and of the heal, and the nodes that the drain left out. It takes a violation only together with those facts as they were read after it. An excuse may come later than its violation, so from the first violation or store failure on the copy is refreshed twice a second. All these facts only grow, so copies are merged field by field, and a restored etcd takes nothing away ([D-612](D-612-earlier-copy-hides-an-excuse.md)).

Test: `as_root_what_excuses_a_violation_outlives_the_runs_keys_in_etcd`.

Cost: one more watch of etcd for each controller and each command. Once a run has a violation or a failure, each also reads the journal every 0.5 to 10 s, depending on how long a read takes. What was committed after the last refresh is lost with etcd, whether it is a violation or an excuse ([D-611](D-611-excuse-lost-with-etcd.md)). `confirmed.json` has a new field, and older files are still read.
