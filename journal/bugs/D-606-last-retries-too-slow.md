# D-606 The retries after the load took bad luck for a dead key

Status: fixed.

A tester of [D-602's fix](D-602-key-fails-as-the-load-ends.md) found it, and that fix had caused it. A correct store that refuses 70% of requests at random was invalid in 4 of 8 runs with `store.ready.heal = "2s"`.

The retries kept the pace that leaves the workers to the load: 10 a second for one key, and 20 for all of a driver's 32. Some keys were hardly tried before the limit.

After the load, only the lanes now limit the retries of all keys together, and a key whose retry fails is due again 10 ms after that retry was sent. One that is not answered still waits for 100 ms.
The test is `a_key_that_is_refused_after_the_load_is_retried_at_once`.

Cost: a dead key adds up to 100 failed operations a second to the record, for one `store.ready.heal`. A node that refuses is still sent about 40 writes a second by each driver, so a store that refuses nearly everything can still be invalid with a short limit.
