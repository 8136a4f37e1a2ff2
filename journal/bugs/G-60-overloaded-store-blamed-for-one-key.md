# G-60 A store that fails most requests at random can get a store failure for one key

Status: fixed.

This is also J-111 and W-61, from a review of the design. `as_root_a_store_that_is_slow_for_every_key_is_not_blamed_for_one` failed once on a busy machine. Its store answers nine requests of ten too late, whatever their keys, which should make the run `invalid`.
It then failed 10 runs of 72, with unoptimised programs, twelve at a time on three cores that a compiler also used.

The only evidence of chance was how many probes other keys had needed. In seven of those runs no other key's probe had succeeded, which counted as proof that there was no chance.
In four, the mean left out the keys that were still waiting, so it was about 2 where the true mean is 10. Counting those keys would let a dead shard excuse itself ([D-171](D-171-slow-store-blamed-for-one-key.md)).

Blame needs positive evidence, from a sample that is chosen before its outcomes are known: the *controls*, which are the requests whose keys were not already failing. They fail as often as the probes do in a store that fails at random,
and hardly ever beside a dead shard. Fisher's exact test compares the two, with a bound of one in a million. [The rules](../../crates/check/verdict/README.md#answers) have the cases.
The older comparisons remain, and can only withhold blame. They cover what the test can't: outcomes that are not independent, as in bursts, and one shard that serves at random.

| Controls | Assessment |
| --- | --- |
| Only the load's own | Not enough. With half of the shards hung, a key needs 20 probes, and one whose probes time out gets about 15 in a limit of 30 s |
| Only requests that follow a success of their key | Not built. A load of many keys has too few |
| **Those of the load, and in a pause a steady stream to the key that last took a write** | Chosen. Six probes then suffice against 30 controls, however many shards are down. Group models have few groups, so their ordinary steps do |

Two wrong guesses showed in the first 52 end-to-end tests.

- That a pause always has a write to compare with. A log's topics retire only while they take writes, so all of the active ones ended up on the read-only shard, and a store failure became `invalid`. Drivers keep a whole limit of controls, and any answer shows that the store was alive in the pause.
- That only keys were blamed by chance. The store that serves in bursts was blamed since no read had met a burst, although writes had. Writes and reads as a whole need controls too.

The tests are `availability/controls.txt` in `verdict/tests/golden`, and `a_pause_keeps_writing_a_key_that_serves_and_counts_no_retry_among_those_controls` in `driver`. The script's first case is the test of the open bug, with the controls that its store would give.
The end-to-end test then failed none of 69 runs, again unoptimised and twelve at a time, on four cores that were shared with another test.

Cost: a new event, of which a driver logs up to 20 a second while the store is overdue. A dead key is `invalid` if fewer than about 30 other requests are answered in its limit. A store that answers nothing at all for a limit is blamed, whatever it does later.

Each new test was seen to fail with the fix taken out.
