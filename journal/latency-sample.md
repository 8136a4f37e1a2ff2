# Which latency probes count

## The problem

`objectives.latency` is judged on the probes of the time with no fault. Two parts of that time say nothing of the store: the end of a recovery, and any time in which
a machine was starved of CPU time. The first rule for recoveries dropped a probe only if it was slow, so [a store could be slow and pass](bugs/X-207-slow-probes-after-a-heal.md).
Starved time was not dropped at all, and made a correct store `invalid`.

The rule is now that a probe is left out by when it was due, and never by how it fared. The options were weighed by reasoning, and only the chosen ones were built.

## The end of a recovery

| Option | Assessment |
| --- | --- |
| Drop slow probes until the node's first answer | A shard may still be electing when another on its node answers, so a correct store is blamed. Quick first answers still count, and slow ones don't |
| Drop each lane's first probe, quick or slow | Fair, but with 256 shards it drops nearly all of them |
| Drop all until the last slow first answer | The end depends on the outcomes, so what is left looks too good |
| **Drop all until the nemesis has seen the whole store serve** | Chosen. That is each node, class and shard, and every request that was waiting by then |

One driver may still hold a broken connection after that. So its wait for a node's first answer counts against a pass, and never for blame. A run of an earlier build has no `Serving` event, and keeps the old rule and its verdict.

## Starved time

Dropping it always would leave no sample on a host that is never calm. Every such run would go on for all of `tester.max_extension`, 30 minutes by default, and end `invalid`, although its store was quick throughout.
Starvation only adds to a latency, so there are two samples, and both are fair:

| The whole load | The calm time alone | The run |
| --- | --- | --- |
| Meets the limit, with enough probes, and [did so by its planned end](bugs/Y-603-extension-dilutes-latency.md) | Is not looked at | Passes, and owes nothing more. That was a pass before too |
| Does not | Misses the limit | Ends as planned, and is judged on the calm time |
| Does not | Has not missed it | Goes on, with faults, until it has had `workload.duration` of calm time or has used up `max_extension`. It passes if either sample is then large enough and meets the limit |

A probe that starvation kept from being sent counts as slow in the whole load. Each spell is followed by as long again, up to `ready.heal`, and a severe one by at least 2 s, in which the store may be electing a leader. Those numbers are guesses.

A slow store on a host that is never calm is not blamed. Its run uses up `max_extension` and is `invalid`, and the reason gives the whole load's count.
