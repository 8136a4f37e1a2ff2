# B-401 A limit on latency ignored the requests that a stall held up

Status: fixed in part.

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

Two limits remain. Up to two ticks of 34 ms are lost from each stall. And if only one node or one shard stalls, the drivers send the load to the others, so only the requests that reached it count.
