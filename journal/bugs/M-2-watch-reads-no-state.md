# M-2 A store could lose acknowledged updates, answer "compacted" to every watch, and pass

Status: fixed.

With `auto_compacts`, a store that lost all its data at a restart passed. So did one that dropped 1 update in 100 and held its watches until a compaction reached the hole. The `watch` model had no operation that read a key,
and `compacted` is always a legal answer.

The model now has `read`, and rule 9: a read that shows some update holds every placed update up to it. A final read writes a marker to a key of its own. Each node that answers the replay with `compacted` must then return the keys, with that marker.
The checker and the verifier each apply the rule, and the brute force compares a read with the state at every revision.

The cost is a new call in the adapter protocol, `watch-read`, and a new command of the reference store, `NAMES`. No existing call shows a key once its events are gone, so there was no other way. An older adapter still passes
if the store never compacts, which takes `compact = false`, since a plan compacts by default. Otherwise its run is `invalid`, and the reason says what to add. That is an exception to [what is stable](../../docs/stability.md#exceptions). The record's version is unchanged, since the call and its reply are new last variants.
An update that no watch delivered and that a later one overwrote is still limited only by the 5% rule.

The tests are `a_read_of_keys_holds_every_update_up_to_the_newest_that_it_shows` and `as_root_a_store_that_loses_everything_and_says_compacted_is_a_violation`.
