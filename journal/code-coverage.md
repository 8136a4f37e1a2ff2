# Measuring which of a store's code runs

## The problem

On etcd the search stopped reaching new code after a minute, and nobody could see that. Most of what was left needed an action, a request or a setting that the plan lacked.
A team should be told, with no special build, across kills, and at a cost that can't change a verdict.

## The options

Only the last was built here. The figures for relinking are from a prototype in C.

| Option | Assessment |
| --- | --- |
| The compilers' own coverage | Needs another build, and a kill loses Go's and LLVM's counters |
| Rewrite each block to jump to a stub that sets a byte | Needs no root and no trap. But many blocks are shorter than a jump, and a fault in a moved instruction has an address that Go's runtime does not know, so it crashes. The tester would then cause failures |
| `int3` in a private copy, with the node's init as its tracer | Needs no root. Every signal would pass through the tracer, and the sandbox traces a node for other ends |
| Uprobes in links of 32, each replaced after a hit | A hot block traps until its link is gone, and each change waits for the kernel's readers. The store served slowly for 1 to 4 s, and up to 10 s in a cluster. That could blame a correct store for a late recovery |
| **One link, and the original byte written back through `/proc/PID/mem`** | A hot block traps for one poll, of 0.5 to 4 ms. The probe stays registered, so each new process gets all of them again |

The BPF program pushes a probe's index on a queue unless that probe is marked, and the reader clears the mark after it has removed the probe. So the queue holds each probe about once, and a hot loop can't push out a block that runs only once.
A probe that fires a second time shows that there is a new process. That needs no process id, which BPF gives only in the host's namespace.

The command does all of this, and the agent only lets it put the program into the run's cache first. No root process of a fleet parses a team's program, and the price is that fleets have no coverage.

## A probe must never corrupt the store

A probe in the middle of an instruction would. So:

- A function that has an invalid instruction, or a branch into the middle of one, gets only its entry.
- Go's table counts from an address that some stripped programs don't give. It is refused unless nine in ten direct calls land on its functions.
- A block's probe goes on its first plain instruction. Linux refuses some others, and rewrites all five bytes of a `nop`.
- A byte is written back only if it is `int3`, in a mapping of that very file.

## "Only faults reached it"

A probe fires once, so it can't say whether a run with no faults would have come there later. Arming it again in calm time would tell little, since a hunt has almost none.
So the page says what was measured, that no run reached the code before its first fault, and a run with no faults in the same corpus corrects that.

## A wrong guess

**That arming a new process would be cheap.** We expected 1 to 2 µs a probe, and the reference store's starts took 0.45 s longer, which is 6 µs for each of some 75,000. So a run of kills fits in 30 to 40% fewer.
Dropping the probes that have been hit would not help, since they are a seventh. Probing only the blocks that no other implies might save a third, and was not tried.

## Not built

Coverage in simulation, where a breakpoint needs no root, and the JVM.
