# D-110 A key that was down after a heal passed if its driver missed one poll

Status: fixed.

One driver's only key came back 14 s after a restart, with `ready.heal` at 4 s. That is a store failure, but the run passed if the driver was frozen for 1.6 s meanwhile.
Each report replaced the nemesis's list of waiting keys with those of the drivers that had answered, so the recovery window ended. The same happened when a driver was replaced, or had sent nothing for half of `ready.heal`.

A report now says whether some driver is missing from it. No window ends until every driver has been reporting again for 250 ms, and the keys that a replacement finds in that time are awaited too.
Nobody retries a key while its driver is absent, so that time is added to the key's limit. A replacement does not know its predecessor's keys, so the limit of a key that it finds begins anew.

The tests are `as_root_a_key_keeps_waiting_while_its_driver_misses_a_poll` and `a_key_waits_while_its_driver_is_absent_and_that_time_is_not_held_against_the_store`.

Cost: no fault is injected while a driver is being replaced. `DriverReport` has a new field.
