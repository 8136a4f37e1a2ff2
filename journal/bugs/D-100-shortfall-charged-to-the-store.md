# D-100 A run can pass with a third of its load unsent by the tester, if the store takes just over half of the workers' time

Status: open.

With 12 workers, a rate of 800, a store that takes 12 ms and `commit_interval = "24ms"`, 65% of the load was sent and the run passed. The drivers attributed 12% of the load to the tester.
With an interval of 1 ms the same store was sent 95%, so the tester caused about 30%, against an allowance of a fifth.

Since [C-10](C-10-load-not-sent.md) a driver knows how long its workers wait for the store. It gives the store every dropped operation once that is over half of their time. The store should get only those that the workers could not have sent
even with no other wait. That has not been tried. It would make more runs on a busy machine invalid, so it must be measured with the real stores.

The test is `as_root_known_bug_d_100_waits_for_the_record_are_the_testers_although_the_store_takes_longer`.
