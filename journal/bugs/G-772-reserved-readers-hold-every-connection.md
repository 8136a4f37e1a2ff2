# G-772 The libraries' reserved readers could take a store's last connections

Status: fixed.

A correct Redis with `maxclients 6` and 4 workers got a `store-failure`, since the nemesis's check of readiness was refused. The fix of [G-643](G-643-libraries-lose-their-readers.md) keeps two idle clients of each node for reads, so a driver's program could hold two more connections than it has workers.

A program is now told its driver's share of `workers`, as `$FAULTLINE_WORKERS`. At that many clients of one node, the libraries use or close an idle one before they open another.

Inferring the limit from the most requests ever in flight needs no variable, and was rejected: at a low rate that is 1, so the first write to hang in a partition would take the only reader, which is G-643 again.

A reader then survived a partition only while fewer writes hung at its node than the driver has workers, which was [L-600](L-600-small-driver-loses-its-only-reader.md).

Tests: each library has a seeded test of the limit, with random requests and outcomes. `a_program_is_told_its_drivers_share_of_the_workers` has the variable.
