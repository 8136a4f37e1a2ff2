# B-401 A limit on latency ignored the requests that a stall held up

Status: fixed.

An independent test of the operator's features found it. A store that answered nothing for 0.8 s in every 9 s passed "99% within 100 ms", with a reported p99 of 3 ms.
Only the 50 operations that the workers held in each stall were slow. The rest were sent late or dropped, which is coordinated omission.

The verdict counts the requests that came due in each stall, from the record (`verdict/src/analysis/stalls.rs`). The same run is a `store-failure`, with 2,121 slow requests of 30,600, of which 1,971 were held up.
Three stalls, each 0.7 s over the limit at 1,000 op/s, make 2,100.

| Option | Why not |
| --- | --- |
| Time each operation from when it was due | The checker needs true start times, and a dropped request has no operation |
| Have the drivers count what they hold back | Each kind of load has its own way to hold back, and a stored run could not be judged again |
| Count all that is missing from the plan's rate while any call is slow | One slow call would turn the tester's own shortfall into the store's |
| Send each tick's counts to the controller | A night of a slow store would exceed the 16 MiB of a message. Five bits a tick are enough |

Only the chosen design was built. The tests are "A stall counts for the requests that it kept from being sent" and the six cases after it, in the golden `availability/objectives.txt`.

That left the stall of one node or one shard, whose load the drivers send to the others, and a stall beside one node that refuses at once. A toy store with one of five nodes stalled for 40% of the time passed "97% within 100 ms".

Bits for each node would exceed the size of a message on a night of 15 nodes, and the record does not name shards. So a driver follows each node's reads and writes of each shard (`driver/src/delays.rs`).
Once two calls there are slow and none is prompt, it logs how many more it would have sent at its earlier rate. That needs no knowledge of how each kind of load holds back. The verdict adds those that the record's own count lacks.

The tests are `as_root_a_stall_of_one_node_counts_for_the_requests_that_went_elsewhere`, whose run passed without the fix, `a_stall_of_one_shard_counts_what_was_due_there_and_not_sent`, and five more golden cases.

A stall is measured in ticks of 34 ms, and rounded down at both ends, so that rounding blames no store.
