# D-110 A key that was down after a heal passed if its driver missed one poll

Status: fixed.

One driver's only key came back 14 s after a restart, with `ready.heal` at 4 s. That is a store failure, but the run passed if the driver was frozen for 1.6 s meanwhile.
Each report replaced the nemesis's list of waiting keys with those of the drivers that had answered, so the recovery window ended. The same happened when a driver was replaced, or had sent nothing for half of `ready.heal`.

A report now says whether some driver is missing from it. No window ends until every driver has been reporting again for 250 ms, and the keys that a replacement finds in that time are awaited too.
Nobody retries a key while its driver is absent, so that time is added to the key's limit. A replacement does not know its predecessor's keys, so the limit of a key that it finds begins anew.

That first fix left two ways to pass. The absence of any driver extended the limit of every key, even of one that its own driver saw fail throughout. An absence now counts for a key only if a report has omitted the key since.
And a shard could use a part of its limit with one driver, and a whole limit with the replacement. If the two parts exceed the limit the run is now `invalid`, since the store may have served in between.
A single key that the replacement's load does not meet is left to the final reads, like any key outside the sample.

The tests are `as_root_a_key_keeps_waiting_while_its_driver_misses_a_poll`, `a_key_waits_while_its_driver_is_absent_and_that_time_is_not_held_against_the_store`,
`the_absence_of_another_driver_does_not_extend_a_keys_limit` and `a_key_that_two_drivers_in_turn_saw_fail_for_its_limit_does_not_pass`.

Cost: no fault is injected while a driver is being replaced. `DriverReport` has a new field.
