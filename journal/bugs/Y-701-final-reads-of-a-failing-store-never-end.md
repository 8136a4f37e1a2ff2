# Y-701 On a busy host, the final reads of a store that mostly times out took minutes

Status: fixed.

- **Found by** `as_root_a_store_that_is_slow_for_every_key_is_not_blamed_for_one`, which had no verdict after 240 s. The fix of [X-801](X-801-dead-store-on-a-busy-host.md) caused it.
- **Cause.** The final reads give up on a store that has not recovered after 5 s without an answer. This one answered a tenth of its reads, at four reads a second, so such a silence follows one answer in eight. Starvation stretched it to 12 s or more, which follows under one in 150.
- **Fix.** Such a store has already had its slowed `ready.heal`, so that silence is measured by the ordinary clock. With 55% of the CPU time taken, the load ended before that limit had, and the test failed again. So the ordinary clock also applies to any node that has answered a final read. The drain and the group models had the first flaw too, and now use the ordinary clock for a store that has not recovered.
- **Tests.** `a_starved_hosts_silent_node_is_awaited_for_longer_unless_the_store_has_failed_to_recover` and `a_starved_hosts_node_that_has_answered_a_final_read_gets_only_the_ordinary_limit` in `driver`.
- **Cost.** A starved node of such a store is given up sooner, so a loss on it may go unreported. The run does not pass.
- **Left as it was.** For a store that has recovered, the drain and the group models keep the slowed clock after an answer. Their limit is on progress, and giving up sooner is [X-812](X-812-drain-gives-up-after-one-long-sweep.md).
