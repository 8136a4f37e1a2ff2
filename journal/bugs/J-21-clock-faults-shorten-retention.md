# J-21 Under clock jumps, a log could lose any message that was older than 45% of `retention`

Status: fixed.

A review of the journal listed it, also as W-20. [M-8](M-8-retention-and-clocks.md) took the plan's largest jumps off every message's retention, whether it met a jump or not.

That shorter time still decides what is a violation during the run. A pass needs the whole time, less the jumps that the message lived through, which [D-152](D-152-jump-that-spans-a-retention.md) had done only for jumps that span all of it.
Giving every plan D-152's settings was simpler, but would have put off each report of a loss until the end, and made correct stores `invalid` by its limit of 10%.

The row's other cases are legal by any record: a store may remove a message that is old enough by its own clock, and `retention` promises no order among those.

Test: `as_root_a_message_that_met_no_jump_is_owed_for_the_whole_retention`, which failed before the fix.

Cost: if a jump made a correct store remove a message early, the controller checks the whole record again at the end. A jump on any node counts, since a log's replicas may move.
