# G-606 A store that never again committed several keys passed

Status: fixed.

An independent test of the group models found it. From its first restart on, a store refused all 477 transactions that wrote two keys, and passed. So did one that refused every range read.

A failed transaction waited as its single keys, and each was retried alone, which ended the wait. No final read had a range.

A transaction that writes several keys now also waits as one more part of its group, whose retry writes the group's first `max_steps` keys together. A driver whose load has tried such commits and never made one retries a single key, so an adapter that lacks them is still `invalid` and no store failure.
The verdict is a store failure, or `invalid` where the many refusals look like overload. Ranges are in the final reads since [G-603](G-603-no-final-read-uses-a-range.md), so a store that refuses them for good does not pass.

That left ranges that are refused for longer than `store.ready.heal` and answered again by the final reads, and a `log` whose transactions over several partitions are refused. Both have since become [obligations](../obligations.md), which are [watched throughout a window](X-203-class-refused-between-samples.md). The cheat `obligations/ranges` gets a store failure.

Tests: `as_root_a_store_that_stops_serving_one_sort_of_transaction_does_not_pass`, and for the exception `as_root_a_store_is_not_blamed_for_transactions_that_its_adapter_may_lack`.
