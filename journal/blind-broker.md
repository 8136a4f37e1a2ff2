# A broker with threads for the blind test

This entry names no bug, so the search's authors may read it.

## The problem

The four stores in `bench/blind` are single event loops with timers of seconds. None of their bugs needs two threads to interleave, or minutes to pass.
So they could not measure what a simulated engine is meant to add: stalled threads and quiet hours. Their bugs are also switched on at run time,
which code coverage would show to a search.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| How a bug is chosen | A flag; a Cargo feature; a patch | A patch. A flag leaves a branch that coverage shows. A feature leaves none, but fills the source with marks. With patches, each program is the one that a maintainer who had made the mistake would ship. The costs are 17 builds, 45 s in all on two cores, and that only the correct source is linted |
| "Armed" | A digit of the log, as in the Go stores; a second build; none | None. The test for it would be code that only the faulty program has, and a second build can't repeat a real run's threads. A miss therefore does not say whether the bug was provoked. A deterministic engine could tell, by replaying a seed on the correct program and comparing the answers |
| The classes | 5 or 6 races, and as many timers | 6 and 6, with 2 sequences and 2 crash windows, so that both halves have the same classes |
| The split | | A draw within each class and workload, with seed 71, made once, before any bug was run. Each half has 6 FIFO and 2 at-least-once bugs |
| The timers | Shortened in the plan; fixed at 2 to 5 minutes | Fixed, and out of the plan's reach. Some use the wall clock and some the monotonic one, as in real brokers. So a real run of 120 s can't reach most of them, by design |
| Damaged disks | Tolerated, as in the Go queue; not | Not. No bug needs it, and repair would add much code in which the correct build could be wrong. The plan thus gets no `wipe`, `bit-flip` or `truncate` |
| Showing each bug | Scripted plans; tests in one process | Tests in one process, with real threads on simulated disks and links. They can shorten one timer, and put a random sleep before a lock. They bypass the sockets and the real files, which only Faultline's runs exercise |

The plan was written before any bug was run, and neither it nor any bug has changed since.

## What went wrong

- **One bug was not seen by its first two tests,** which never reached its window. The third did. The bug was left as it was.
- **The correct build seemed to fail a test once.** It had shared a target folder with the patched copies, and Cargo took a patched program for an up-to-date one: its record of
  the sources named the copy. Rebuilt, the test passed 6 of 6 times. The copies now have their own folder.
- **Socket timeouts are a deviation under `clock-rate`.** The broker's blocking calls use `SO_RCVTIMEO`, which Faultline runs in true time. A crash after such a note makes a run `invalid`, and not caught.
  Threaded programs commonly do this, so it was left in.
- **The author, a model, was not wholly blind.** It read none of the search's code or design. It did read the reference pages on faults and workloads, and the outline of the planned simulated search,
  which asked for these classes. Several bugs resemble a published report only in their symptom, and only excerpts of the reports were read.
- **The halves share one store,** so a search that is fitted to its log lines or its threads gains on both.

## What was checked

A client saw each of the 16 bugs in its test, and none under load with no fault. The correct build passed all 19 tests under both workloads, and 8 of 8 runs of Faultline with `kinds = "all"`.
[The first score](../bench/blind/README.md#the-baseline) is of one try for each bug, which is too few to compare the halves. The runs' folders were not kept, so nobody checked that each catch came from its planted bug.
