# A second reading

`plan`, `report`, `adapters` and `refstore` had been read only by their authors. Someone else then read each of their files, looking for
a plan that means other than it says, a page that misstates its result, an adapter that retries or is too certain, and a flaw in the
reference store with no bug on. Nothing here was measured.

## What was found

| Finding | Mend | Test |
| --- | --- | --- |
| A flag that a plan wrote as `true` reached the store as `True`, since the template library writes as Python does | It is written as in the plan. Within an expression, as in `'x' ~ flag`, it is still `True` | `plan/tests/plans.rs` |
| Sizes were rounded to one decimal on their way to the other roles and into `plan.toml`, so values of `1500 B` were 1,536 | A size that would not survive is sent in bytes | the same |
| A saved plan was filled twice, so an adapter's argument with `{{` in it could not be run again | It is escaped | the same |
| Drawn delays could be longer than a script's may be, so `schedule.toml` was refused. A `redelivery` of 0 means half a minute to NATS, which a drain would not have waited out. One that is too short for RabbitMQ, and an adapter with no command, were found only by running | Each is refused at its line | `plan/tests/mistakes.rs` |
| The report said "the store does this unprovoked" of a violation that followed a crash, an outage or a fault that was run again | Those count as harm, and have a group of their own | `report/tests/pages/content.rs` |
| It ticked "every key is fully checked" when every key had passed, but on less than the whole record. The verdict above it was right | It needs there to be no such reason | the same |
| A ZooKeeper observer was taken for a second leader, so its ensemble was never ready | Only `leader` and `standalone` lead | `adapters/tests/zookeeper.rs` |

The round trip through JSON and TOML had a test, but only over the examples, whose sizes are all round.

## What was not

No adapter was found to resend a request or to call an uncertain failure certain, and no text to reach a page unescaped. No flaw was found in the
reference store's log, snapshots, reads or rejoining. That is a reading, and no proof.

Nor did it explain [the night that was invalid](real-machines.md#the-night-that-was-invalid), but it weakens the clue. The store is ready only
when every node has heard every group's leader within 600 ms, all at one asking, and the error names the first node to fail at the last
asking. So n12 need not have been deaf for 30 s, nor the only one.

## Tests that could not fail

Another reader went through the other crates' `tests/` folders.

| Finding | Mend |
| --- | --- |
| The test that steps a driver's wall clock did so in the C library, and our clock went round that library. It would have passed had we timed operations by the wall clock | The clock is read through the library. With `CLOCK_REALTIME` put in by hand, the test now fails |
| Four roles were to be killed during the final reads or the judging, but could be killed after the verdict | One blow must fall in time |
| An export that crashed was taken for one that was refused. `--jobs 0` was tried on a file that is refused anyway. An agent could give up on etcd at once | Each is asserted |
| "In linear time" checked only what was found | A test has the search give up, which is what keeps it linear |

Left alone: the tests of losses during the load need every failover to fit in the load's time, which is an assertion on speed in all but name. It is also
what stops them from passing for nothing. The check that no cgroup is left behind is empty on a machine that gives us none.
