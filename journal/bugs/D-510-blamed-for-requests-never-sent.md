# D-510 A correct store got a store failure for writes, reads or a node that the load had not asked for

Status: fixed.

A tester of the core found it, with the unmodified reference store and short pauses. With 999 reads to 1 write at 50 operations a second, the verdict was `store-failure`, "no write succeeded within 30s".
All 1,508 requests of that wait had succeeded, and none was a write. The same happened with rare dequeues, with `leader_share = 0.975`, and with shards that a steep Zipf distribution left idle.

The nemesis judged by the last success alone, and the drivers never said what they had tried. [D-340's fix](D-340-overload-in-bursts.md) asked for failures only if a tenth of all requests failed.

Each driver now reports when it sent its last 6 reads, and its last 6 other requests, to each node (`Lanes::tries`). A store that serves anything is blamed only for what was sent 6 times within the wait, by all drivers together,
or has hung for a quarter of the limit (`Traffic::asked_for`). Requests are counted when they are sent, since a timeout may be longer than the limit, and whatever their outcomes, since a store may abort every write.
Otherwise the nemesis waits for up to one more limit, and the run is `invalid` with a reason that names the settings to change. A failure names only the nodes that were asked.

The tests are `a_store_is_not_blamed_for_writes_reads_or_a_node_that_the_load_hardly_asked_for` in `nemesis/tests/recoveries`, and `the_latest_tries_of_each_node_are_reported_and_so_is_one_that_hangs` in `driver`.

Cost: `Served` and `DriverReport` have new fields. Such a plan still does not pass, since the drivers send nothing beyond its mix. A node that is dead, and is sent fewer than 6 requests in two limits, makes the run `invalid` and no store failure.
