# J-22 Group models miss some failures

Status: cannot be fixed.

This is also W-10, from reviews of the design and the documents. In each case a correct store gives the same answers in any run of finite length, since the plan states no bound that the store has broken.

| Store | The correct store that looks the same |
| --- | --- |
| One lease never expires | One that extends every lease at an election, or granted it while its clock was ahead ([D-62](D-62-shard-that-grants-no-lock.md)). A pass needs some takeover, and a free lock must be granted |
| At `stale`, every swap from a value is refused | One that compares at a replica that is still empty ([D-160](D-160-stale-refusal-of-an-empty-key.md)) |
| A consumer group gets no assignment until the next fault | One that waits out a vanished member's session. `as_root_a_rebalance_may_outlast_the_limit` is such a store. After the last heal every group must deliver and commit |
| A watch stays silent after a fault | One whose watch lags, or whose connection the fault left half open. After the last heal every node must replay the updates |
| An update reaches no watch, and is overwritten | One that compacted it away before a lagging watch got there ([M-2](M-2-watch-reads-no-state.md)) |
