# D-100 A run could pass with much of its load unsent by the tester, if the store took just over half of the workers' time

Status: fixed.

With 12 workers, a rate of 800, a store that takes 12 ms and `commit_interval = "24ms"`, 65% of the load was sent and the run passed. The drivers attributed 12% of the load to the tester.
With an interval of 1 ms the same store was sent 95%, so the tester caused about 30%. The bug also failed `as_root_workers_that_mostly_wait_for_the_record_are_the_testers_shortfall` on a slow machine:
its store took 9 ms and not 2, 41% of the load was sent, and the run passed.

Since [C-10](C-10-load-not-sent.md) a driver knew how long its workers wait for the store, and gave the store every dropped operation once that was over half of their time.

The store now gets only the operations that the workers could have sent to a store that answers at once, and that this store could not have taken even from a tester that never waits. Both numbers follow from what was sent
and from the two shares of the workers' time. A driver works them out after each 100 ms of backlog, so it attributes operations by the waits of their own period, and not of the one before. If the tester takes over half of the time,
it gets the dropped operations as before. A read that waits for the write that it chases now counts as waiting for the store. A `commit_interval` over 100 ms made every tick of a driver look like a stall, so a tick is now at most 20 ms.

The tests are `the_tester_misses_what_the_store_could_have_taken_although_the_store_takes_longer`, which simulates the first case, and `as_root_waits_for_the_record_are_the_testers_although_the_store_takes_longer`.
Three simulations beside the first are its controls: a slow store, one that freezes, and one at which every request times out.
The first test of this bug required `invalid` in the first case. That was wrong: the load is extended by 5 s, and 65% of 25 s is the four fifths of 20 s that a pass needs.

C-10's test was wrong too, since its premise depended on the machine. It needed a Python store and adapter to answer well within a commit interval of 10 ms. With a store that takes 13 ms, the tester rightly gets 22%.
The test now has an interval of 80 ms, a store that takes 12 ms and a rate of 272. It is `invalid` also if the store takes 30 ms, and without C-10's fixes it passes with both.
`the_tester_misses_what_it_could_not_have_sent_to_any_store` simulates its first numbers.

The cost: a run with too few workers for its rate is now `invalid` also if its store is slow.
