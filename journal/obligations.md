# Owing every class of request after every heal

## The problem

Five open bugs had one shape. A store refused deletes ([G-612](bugs/G-612-watch-needs-no-delete.md)), large values ([G-618](bugs/G-618-large-values-are-never-stored.md)) or
transactions over several partitions ([G-619](bugs/G-619-log-never-commits-several-partitions.md)), delivered nothing ([G-614](bugs/G-614-queue-delivers-only-in-the-drain.md)), or had a shard that got no write ([W-17](bugs/W-17-unwritten-shard.md)), and the run passed.
Each model had its own list of counters that must not be 0. Those were summed over the run, so one early success hid any later refusal, and a retry was easier than the request that had failed.

The opposite mistake had the same cause. Every node owed an answer after each heal, and nothing made the load ask it ([K-200](bugs/K-200-node-is-never-asked.md)).

## The choice

One pure module, `results::obligations`, says what a plan owes and what an operation meets. The drivers, the nemesis, the verdict and the verifier all call it.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| When is a class owed? | After each heal if a client can send it at will, and otherwise once in the run | Always after each heal. A correct store may withhold a consumer's assignment, or a lease's expiry, for longer than any limit |
| Who notices what is missing? | The nemesis, which has every driver's reports. Its reply to a report lists it | Each driver, from its own successes. With 40 drivers nearly all such requests are needless, and a timer of 250 ms would lengthen windows that last 80 ms |
| What if the nemesis is away? | A driver also asks for what it has not seen succeed for a quarter of the limit | Counting a limit only from the first request, which needs a new rule in the verdict |
| How does a group model reach a shard? | The session steers the model's own step: its group, its node and the size of its values. A shard with no group in use gets one more | A generic retry on a fresh group. No watch would deliver its update, and a restore would not set it aside |
| How does the record show shards? | An event of the nemesis | A shard in each operation. An operation fills its two cache lines exactly, and the record would grow by up to 2 bytes an operation, of 16 |
| Who is blamed? | A class is judged as a key is, by its probes against the controls | Blame for an empty dequeue or poll, which is legal |

Sizes are owed only where the plan gives a range. The default's few values of up to 2 KiB are not, since a plan that never asked for them would stop passing.

A register's value is its operation's id, and the value decides the size. So the worker pool picks a free worker whose next id has the wanted size, and otherwise tries again with the next. With few workers that took too long, so it has [spare ids](bugs/L-800-one-worker-cannot-choose-a-size.md).

## The verifier

The share of successes, the rate and the skew limit depend on which time counts. Copying those rules would have doubled them, and sharing them would have checked nothing.
So the verifier sorts time into sure, doubtful and excluded, and reads doubtful time in the run's favour. It catches a result that is plainly unearned, and never refuses an earned one.

## What went wrong

- **The first rule missed two classes.** An independent test planted 17 flaws, each in one class and between two faults, and 13 got the right verdict. Refused acknowledgements ([K-203](bugs/K-203-refused-acknowledgements-pass.md)) and refused consumers ([K-204](bugs/K-204-poll-ends-a-consumers-wait.md)) passed. Two more were only `invalid` ([K-205](bugs/K-205-refused-class-looks-like-chance.md)).
- **Writes as a whole were left to the load,** on the guess that it always draws some. With 8 workers and a store that takes 30 ms, it sent only reads for over 3 s after a heal. The nemesis now asks for a write once reads alone have succeeded for 250 ms.
- **Taking the turn first did not cure idle watchers** ([K-201](bugs/K-201-idle-watchers-fail-min-success.md)). Their polls no longer failed, but so few were left that one run delivered no event under any fault.
- **A toy store that served as a correct one was not.** It revived a lease that it had refused, which no request had asked about before [K-202](bugs/K-202-retired-locks-are-never-fenced.md)'s fix.

What owed requests cost a recovery window has not been measured.

## Not built

A black-box tester could decide each of these, and `limits.md` lists them.

- **Deep backlogs.** Depth can be a class only once the workload can produce it at will.
- **A fault in an incident's first 7 s.** The nemesis hears of the incident after the episode has ended, and would have to repeat a turn that already stands.
- **A disk fault on every node.** A store with no quorum may never touch the last disks, so those nodes would need an episode of their own.
- **An optional script's unmatched `files`.** Saved schedules are optional scripts too, and rely on the fallback to any file.

## What stays a limit

- **Shards that the adapter does not place keys in.** Nothing can aim at them.
- **A limit inside one doubling of the size.** The band is met by its smaller values.
- **Hangs in a partition's first second.** A node that forwards across the cut holds its requests, and a client that ignores its timeout then hangs as it would at a damaged reply. The client is the only one that can read its protocol, and it says nothing.
- **A product of two dimensions,** such as large values on one shard. It is caught only if the load sends one, whose retry then keeps its size.
