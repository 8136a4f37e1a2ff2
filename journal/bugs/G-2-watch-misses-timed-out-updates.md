# G-2 A watch need not deliver an update that had timed out

Status: fixed.

An independent test of the core found it. A store told its watches of an update only after it had replied. Reads showed 17 updates that no watch had delivered, and the run passed.

Only a reply or an event gave an update a revision, and one with none was taken not to have happened, even if a read showed its value.

Rule 10 now bounds the revisions that such an update can have, and polls that cover them all without its event are a `missed-event`. A group's final read reads its keys before it writes the marker, which gives the upper bound.

The test is `an_unknown_update_that_a_read_shows_owes_its_events`, whose cases are compared with brute force.

Cost: one more read for each final read of a group. An unknown update that is overwritten before any read can't be known to have happened. [G-62](G-62-watch-still-drops-timed-out-updates.md) has two cases that this fix missed.
