# G-60 A store that fails most requests at random can get a store failure for one key

Status: open.

`as_root_a_store_that_is_slow_for_every_key_is_not_blamed_for_one` failed once on a busy machine. Its store answers nine requests of ten too late, whatever their keys, which should make the run `invalid`.
It then failed 10 runs of 72, with unoptimised programs, twelve at a time on three cores that a compiler also used.

The events of those eleven runs show two holes in `may_be_chance` (`verdict/src/availability/limit.rs`).

- In seven, no other key's probe had succeeded within the limit. That counts as proof that the failures were no chance, so a key was blamed after as few as 5 probes.
- In four, some had. Their mean number of tries leaves out the keys that were still waiting, so it was about 2, where the true mean is 10.

No fix has been tried. Counting the waiting keys' probes would let the keys of a dead shard excuse one another, which [D-171](D-171-slow-store-blamed-for-one-key.md) warns of.

`known_bug_g_60_a_few_failed_probes_prove_nothing_while_most_requests_fail` shows the first hole.
