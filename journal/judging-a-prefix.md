# Judging a prefix of a record

A killed run has a record with no manifest, and on one machine its coordination store dies with it. Such a record was not checked at all ([J-29](bugs/J-29-record-without-a-manifest.md)), since a check
needs to know three things that it did not hold: which streams exist, which restores and clock jumps happened, and up to when the nodes and hosts were known to be sound.

The options were weighed by reading. Only the chosen ones were built.

| Question | Option | Why not |
| --- | --- | --- |
| Who logs the facts | Each writer, as it commits to etcd | Every commit would wait for a second quorum, or the two could disagree. An episode is rewritten at each step |
| | **The leader, in rounds, logging what has changed** | Chosen. One task, and no other path gets slower |
| Where the prefix ends | Where the first stream's files end | A stream with no files leaves no trace. And an excuse is logged up to 15 minutes after the death that it reports |
| | A provisional manifest with each stream's position | It lags by another second, and is repeated whole in each round |
| | **A mark with a stamp that was taken before the look** | Chosen. Streams are listed once, and again when they close, so a lost driver does not end the prefix |
| Whether a reader has every event before a mark | Each event stream's frame number | The simulations' log has no frames |
| | **The count of each source's events** | Chosen. It is a pure function of the log |

Rounds are a thirtieth of the load so far apart, between 1 and 10 s. So a six-hour run has about 2,200, and the live checkers cover the time since the last one.

The facts that only a pass needs are not repeated: the drivers' counts, the drain, and the collection of the last exits. A prefix is always `incomplete`. They are also the ones that can go back, as when a restart repeats
the drain, and a stale `drained` could blame a store for a message that was still to come. A sealed record is still judged with `facts.json`.

## Measurements

Fourteen runs of the correct reference store, each with another model or example plan, ran at 300 op/s with their plans' faults. Each command was killed after 14 s, and in seven of the runs a driver had been killed after 6 s.
`faultline check` on the record alone found no violation and no store failure in any.

In two of those runs the controller's event stream had 50 and 114 kB after 14 and 15 marks, against 10 and 12 kB for the nemesis's. Most of it is episodes, which are logged about twice: once open, and once ended.
Every reader of the log keeps those in memory, so a night of 5,000 episodes may add 40 to 80 MB to a controller. That is extrapolated. If it matters, leave the probes' text out of the logged episodes.

## A wrong guess

The first design gave kept violations a time too, "no excuse began before this". But a lost message has no time, and neither has a witness that was too large for etcd. So the look marks
[kinds of violation](bugs/J-52-excuse-lost-with-etcd-and-the-record.md) instead.
