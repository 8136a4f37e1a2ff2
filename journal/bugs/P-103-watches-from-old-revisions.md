# P-103 Every busy agent made etcd scan the fleet's history

Status: fixed. It is the likely cause of the stalls of W-72. Its gain on a fleet has not been measured.

- **Found by** profiles of etcd under [19 nightly runs](../full-fleet.md#etcd). It spent up to 63% of each 15 s in `syncWatchers`, which holds the lock that every request needs. That share grew between compactions, and fell at each.
- **Cause.** A watch waits for up to 3 s, and then reads again, which moves its revision on. An agent's renewal of its run's claim cancels its watch of the controllers every 2.5 s, so that one never got to the read.
  Each agent of each run therefore asked for the changes since its run's controllers had started, and etcd scanned up to 100,000 revisions for it. The cost grows with the square of the number of runs.
- **Fix.** A watch whose last read is over 100 ms old reads before it waits, whoever cancelled it or left it idle.
- **Test.** `a_watch_that_is_often_cancelled_never_waits_from_an_old_revision`.
