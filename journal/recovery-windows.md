# Extending a recovery window

This is how windows came to be extended. [Pacing](pacing.md) has replaced its rules for stalls and limits.

## The problem

A run must show a successful write and read after each heal, and in the last quarter of its load. The time between a heal and the next fault is the *recovery window*.
If the tester stalls through a window, the record can't show that the store recovered.

In one test a recorder was killed and another was slow, so the drivers waited 3.5 s to record and sent almost nothing between two faults. The run was correctly invalid.
But six hours have thousands of windows, and losing a tester machine should cost only time.

| Option | Assessment |
| --- | --- |
| Excuse a window in which nothing was sent | Nothing would show that the store served between those two faults |
| [Retry the fault](counting-faults.md#a-fault-that-no-request-overlapped) | The fault was fine. A window overlaps no other step, so it can simply be longer |
| Extend it until the drivers have sent for long enough | Our first plan. How long is enough depends on the rate and the mix, and a slow store would look like a stall |
| **Extend it until the drivers report a successful write and read** | Chosen. It is the same condition that the verdict checks in the record |

The drivers' reports can only lengthen a window; the record still decides the verdict. The store has `ready.heal` to serve, and the tester has 30 s more for its own stalls.
After one window times out the later ones are not extended, since the run can't pass and more faults may still show a violation.

## Wrong guesses

**That the store's time limit should run only while the drivers send.** Workers that wait for a hung store send once in each timeout, which looked like a tester stall. So a store that hung for 24 s
passed with a limit of 2 s. Now only the part of a silence that the store can't have caused is subtracted. Our first fix counted a silence only when it ended, and with a timeout of 30 s the same store passed again.
The cost is that the first timeout of a real tester stall counts against the store.

**That the nemesis could approve the end of the load in advance.** If the tester froze after that approval, the load ended seconds later, and its last quarter lay in the stall.

| Version | Runs that were invalid with the tester frozen |
| --- | --- |
| The nemesis approves once | 4 of 4 |
| It answers at every poll, in parallel with the drivers | 5 of 5 |
| It is asked after the drivers, and then the controller reads the time | 3 of 7, with the reference clock frozen too |
| **The controller reads the time, asks the nemesis, and ends the load at that time** | 0 of 11 |

## What it costs

A store that reports ready and then does not serve for a while now passes, if it serves within `ready.heal`. We accept that, since a pass says nothing about availability.

What counts as service is defined twice, in the driver and in the checker. Only the checker's definition decides the verdict, so a difference could waste time but not cause a pass.

We expected the change to shift the timing of every run, and it did not. Three runs each of `faultline run examples/refstore.toml --seed 7 --duration 60s`:

| | Faults | The 25th began at | Tester CPU |
| --- | ---: | ---: | ---: |
| Before | 28 | 51.3 to 51.5 s | 26.6 to 27.8 s |
| After | 28 | 51.4 to 51.7 s | 26.9 to 27.2 s |
