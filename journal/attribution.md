# Attribution: log what was seen, and judge it once

## The problem

An exit was judged three times. Init set four flags and wrote a doubt. The nemesis joined those to five keys in etcd, and journalled a sentence. The verdict split that sentence at " with ", and matched two phrases
in others. Rewording a message could change a verdict, `faultline check` could only repeat the nemesis, and 43 bugs were in this family. Judging live also needed a cap of 1,000 failures, since etcd held each one.

## The design

Init reports an `Exit`: which process, its status, the age of its last injected error, and what is known of signals and deviations. The nemesis logs that, and what it is about to do to each node. `verdict::attribution::Timeline`
folds those events. Each exit is a crash, accounted for, or inconclusive. Everything else becomes an `Excuse`, with a time, a scope and its possible effects, and one rule withdraws what an excuse covers.
That replaced a separate check for each kind of cause.

| Choice | Options | Why |
| --- | --- | --- |
| When an exit is judged | At its place in the log, or against every interval once the log has ended | At its place. The live view then never changes its mind, and the nemesis can run the same fold. An exit is still compared by its own time, so one that is reported late gets the exposure that it had |
| The plan's kills | Log "within the plan", or log the roles | The roles. The flag would have been a stored conclusion. That meant moving the rules for a fault's victims from the nemesis to `plan` |
| The hosts' health | Only in the record, or in etcd too | Both. The first plan was the record alone, but a full disk is what destroys a record, and is then the reason that the user needs |
| A successor's state | Keys in etcd, or the log | The log. It also learns of nodes that the host had stopped, with no key of their own |
| The fault budget | An event at each change, or with the next event | With the next. A successor replays every episode's budget, and would have logged them all again at the wrong time |

The nemesis's supervision lost `exposure.rs`, `unplanned_kill.rs` and seven keys. The change does not remove more code than it adds: the rules moved, and the events and the migration are new.

## Hardware exceptions

| Option | Sees | Needs | |
| --- | --- | --- | --- |
| Trace every process | All | Nothing | Rejected: tracing is the source of the sandbox's deviations |
| BPF at `signal_deliver` | All, with the process | Root, and reading the kernel's `k_sigaction`, which only a GPL program may | Rejected |
| A perf ring buffer | All, with the process | Root, and an event for each CPU on each node | Rejected for its descriptors |
| A perf counter, filtered on `sa_handler == SIG_DFL` | All, without the process | Root | Taken |
| A pidfd for each process at each poll | Those that live through a poll | Linux 6.15 | Taken without root, and not enough |
| A trap at the first calls of each process, for a pidfd or a trace | All but a raw `clone` | Linux 5.19 | [Added](bugs/A-5-helper-segfault-passes.md) |

A counter does not say whose exception it was. So the exit of the first process or of the server by such a signal absorbs the count, and what is left after 200 ms, while neither is ending, is a helper's.

## Wrong guesses

- Any excused exit during a wait was first taken to excuse the whole wait. That would have lost the blame for a store that stops once on a damaged disk, runs again, and never serves. Such an exit now counts only in the second half.
- The grace for a disk error was first counted from its delivery alone. An old simulation showed that this excused the next process too, had init ever passed the error on. It now ends at the node's next start.
- Without BPF, every orderly stop of a supervised server may be the host's. But an image's start-up script often stops a first server by itself, which would have withdrawn every violation. Stops before the load don't count.
