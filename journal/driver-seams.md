# Running the driver on a paused clock

## Problem

The driver's 95 tests ran on the real clock, with real sockets, threads and syncs. Several raced the machine, and the suite was left out of the quick tests.
A simulated run needs the same driver under virtual time, with one history for each seed. The driver also had two copies of the steps of a call, one for the worker pool and one for the sessions.

## Options

| Option | Why not, or why |
| --- | --- |
| Traits in the driver for `Follower`, `Writer` and `RoleContext`, with fakes | About 30 methods, several of them called for each operation. The fakes would be a second recorder and a second clock, and every other role would need its own |
| Seams below those types | Chosen. `clock::TimeSource` replaces the machine's clock, `rpc::InProcessNetwork` its sockets, and `driver::Host` the rest. The real follower, writer, recorder and reference then run as tasks, and so can any other role |

On the real path this adds one branch to a reading of the clock and one to a read or write of a link. Any cost is within the noise. In five alternating runs of `bench/driver/steady examples/nightly.toml 'vars.faults=[]'` on 32 cores, the drivers spent a median of 34.6 µs an operation before (33.6 to 38.4), and 36.0 µs after (32.4 to 38.1). That includes the single life cycle of a call, and not the probes.

## What broke determinism

- **`select!`** picks a branch at random unless it is `biased`.
- **Tokio's `watch`** spreads its waiters over 8 lists by a random number. Only `--cfg tokio_unstable` can seed it, which every user's build would need. `coordination::watch` wraps it, and wakes in order.
- **A stream's salt** was random. It is fixed under a simulated clock.

## Wrong guesses

- **That an exchange which is sent after an operation bounds it.** The record rounds an operation's end up to a microsecond. On a paused clock the last exchange came nanoseconds later, and the last operations of most tests were orphans. `stamp` now waits for an exchange that is over a microsecond later.

A simulated append takes 1 ms, since a chain of requests that wait only for the record would otherwise keep the clock from advancing.

## Result

The crate's 213 tests take 3 to 5 s on 4 cores, with the assertions that they had. One runs eight models twice through a frozen node and a pause, and compares every operation and event.

A call's steps are now in `engine/call.rs` alone. Running the sessions on the worker pool was the other option. A session is async code that awaits each call, so each would have crossed a channel, and the two would still have differed in what they send and decode.
