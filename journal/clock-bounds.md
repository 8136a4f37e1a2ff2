# Bounding a clock's error

## The problem

Client clocks may be 50 ms apart while operations are 2 ms apart, so raw timestamps invent
violations. `runs::clocks` shows it: a correct store's history, read by the drivers' own clocks, is illegal. One
operation may precede another only by more than a bound that was *measured*, and every millisecond of that bound is a
millisecond in which a stale read hides.

## Measuring the offset

Each driver asks one reference for the time ten times a second. A reply can't come before its request, so
an exchange bounds the offset whatever the delays were. The exchanges go into the record, and the reader works the
bounds out (`clock::Timeline`). So a later `faultline check`, or the verifier, gets the very same intervals.

## Between two exchanges

| Option | Bound | Why not, or why |
| --- | --- | --- |
| The *causal bracket* alone: a reading lies between the exchanges before and after it | ±50 ms, half the interval | Assumes nothing, and hides nearly every stale read |
| What *all* recent exchanges allow, aged by a drift limit | The tightest | Wrong as soon as a clock drifts over the limit, and wrong unnoticed while the excess fits in a round trip |
| What *either* neighbour allows, plus drift | The slower of two round trips, halved | **Chosen.** Right for a steady drift of any size, and needs no state |

The second was the first design, and was dropped on paper: with a round trip of 2 ms, a clock could be 1 ms outside its
bound before any exchange contradicted it, which is enough for a false violation. A property test holds the third against
a simulated truth at up to 250 times the drift limit. Where two exchanges do contradict the limit, that stretch keeps only its
causal bracket, and the result counts it.

**A wrong guess.** We saw that a reading taken while a slow reply is on its way lies *after* that exchange's stamp, and
took the error for negligible. With a drift of 5% on a busy machine, an end-to-end test caught an operation 0.25 ms outside
its bound. Such a reading now takes the union of both stretches.

**A second wrong guess: that drift is steady.** The test's clock gains 5% for 20 s and then loses it, and once that turn fell halfway between two exchanges. They agreed to within 4 µs, though the clock
had strayed 2.5 ms between them, and an operation was placed 0.6 ms outside its bound. The record had the warning in it: 59 other stretches were contradicted.

| Option | Assessment |
| --- | --- |
| Give the test a steady clock | The tester would still have ignored the warning |
| Readers distrust the stretches that follow a contradicted one | A reader that starts at a checkpoint knows only the last exchange, and would get other intervals |
| The follower leaves out exchanges that agree, for 200 ms, if its clock broke the limit in the last 10 s | **Chosen.** Either a later one disagrees or the clock has settled. Readers and the format are unchanged |

`cargo test -p clock-sync probation` puts the turn at each millisecond of a stretch, and fails without this. A clock that strays and returns with no such warning
can't be noticed by any number of exchanges that it falls between.

The price of the union is that one slow exchange widens two stretches. So each driver's clock follower has a thread of its own, tries twice,
keeps the quicker, and waits for one as quick as usual: for half a second, or up to three against a very slow one. Leaving an exchange out is always sound.

On a loaded machine the bound was ±0.2 to ±0.4 ms at worst for
`examples/refstore.toml`, and ±2.4 ms for two minutes of `examples/nightly.toml`. [The benchmarks](earlier-figures.md#separate-machines) have the figures between separate machines.

## A clock that steps and steps back

A driver's clock that was 2 s ahead for 25 ms gave a false violation: the two exchanges around the step agreed, and the operations in it were
placed 2 s late. When the step lasted 200 ms, an exchange fell inside it, the next one ran backwards, the checker stopped at that point, and the
controller waited an hour for it.

| Option | Assessment |
| --- | --- |
| The driver exits when a reading is lower than the last | The misplaced operations are in the record by then, and nothing marks them |
| A new record entry that says "distrust this stretch" | A new format, and one more case in every reader |
| Compare with a second clock | All of a machine's clocks come from one counter |
| Turn each backward step into a forward step of 1 s | **Chosen.** Readings keep their true order, and the next exchange contradicts the drift limit, which readers already answer with the causal bracket |

Holding the clock at its highest reading is not enough. A clock that steps back and then forward would lose the time between two readings and regain it,
and the exchanges could still agree. The cost is one uncontended lock a reading. `cargo test -p clock steps_away` holds the bounds against a simulated truth.

The hang was a separate defect: the controller knew only of the gaps that the recorders saw. It now also hears of those that a checker meets, gives up the
final reads if a checker's watermark stands still for 5 minutes, and shows any request that has been unanswered for 5 s in the live view.

## Losing the reference

| Option | Assessment |
| --- | --- |
| A second reference that serves bounds on the first one's timeline | Its error grows for ever: 4 s in six hours at the drift limit |
| Stop the load until a new epoch begins, with a causal barrier between | Sound, but stalls every worker for a lease's length, and operations in flight get bounds of seconds |
| A standby that follows the reference, and starts from the *latest* that the old clock could read | **Chosen** |

The timeline then only leaps forward, by an amount that each later exchange carries, and the union of two neighbours covers
the leap with no special case. The old reference answers only while its lease certainly holds, and reads its clock *before*
it looks at the lease, so one that was frozen can't stamp its successor's time. Killing it in one live run stalled the load
for no more than the 0.1 s that the result can resolve.

If both are lost at once, their successor asks the controllers for their bounds, through the coordination store (`clock-sync/src/handover.rs`). Any follower's bounds will do, since the rule needs only the latest
that the old clock could read. The leap then includes the store's round trip. A fresh segment on a new timeline was the first plan. It was dropped, since every time in the run's state outlives a segment.

## A dead driver's last operations

No later exchange will confirm their bounds. Extrapolating would rest on an unchecked assumption, and calling them unknown would
throw away acknowledged writes. They keep their outcomes and are stretched from the last stamp to the moment when their
stream was fenced. There are a tenth of a second's worth at most, and the result counts them.
