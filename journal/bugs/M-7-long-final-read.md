# M-7 A correct log was `invalid` if one topic took longer to read than `final_reads_timeout`

Status: fixed.

The reference store with the default `log` model ended `invalid` after 60 s of load, although its final polls never stalled. Only a finished group restarted the timeout, and at the timeout the readers' positions were dropped, so each round began at offset 0.

A reader or a consumer group that advances now restarts the timeout, and the positions outlast the phase. Only an advance up to the topic's first marker counts. A stuck replica gets a new marker every 5 s, and the other readers'
reading of those would otherwise keep the phase going for ever.

The controller still gave each batch of 20,000 groups an hour, whatever its progress, and [a night's topics are all read again](M-1-retired-groups.md). It now gives up only after an hour in which no driver issued an operation, as for the drain.

The tests are `as_root_a_long_topic_may_take_longer_to_read_than_the_timeout` and the simulation's `final_reads_that_keep_a_driver_busy_may_take_over_an_hour`.
