# Nodes and faults in a simulation

The simulator could run programs and hurt them, but nothing in it was a *node*: no `init` command, no attributed exit, no probe. The tester's roles are tokio tasks that sleep and
time out, and the simulator had a clock of its own. This page records how the two were joined.

## One clock

An operation's stamps decide which orders are legal, so a reply that is stamped late hides a stale read. A request takes 0.2 to 2 ms in a simulation, and tokio's timers have a resolution of 1 ms.

| Option | Verdict |
| --- | --- |
| Sleep on tokio's clock, and then run the simulation up to it | The first design, in a test. Every reply is seen up to 1 ms late, which doubles the width of a typical operation |
| Give the roles the simulation's time as a second clock | Exact stamps, but a timer that is set at 0.9 ms for 1 ms then ends after 0.1 ms of that clock, and rules compare the two |
| Run the simulation up to tokio's next timer | Tokio does not say when that is, and its clock can't be set back |
| **Run it up to the next whole millisecond or event, and advance tokio's clock to that nanosecond** | Chosen. The two clocks are one |

Timers fire only at whole milliseconds, so none is ever passed. Tokio's own jumps are by whole milliseconds too, so the pump sleeps only from a whole one: from 10.3 ms it would jump to 12.3 for a timer at 12.

The price is a stop in each busy millisecond. Five nodes of the reference store at 100 op/s made about 700 stops a virtual second, of which 200 are needed for the operations themselves.
Idle time costs none, since each request carries its time and the simulator skips to that. Steps of 4 ms would save about half of the stops, and make every timer of the nemesis up to 4 ms late. We did not build that.

## Where a node lives

| Option | Verdict |
| --- | --- |
| Run the real init as a guest | It needs namespaces, seccomp, ptrace and FUSE, none of which is emulated |
| Put the node in the simulated kernel | No round trips, but a guest can overwrite the kernel, and so the count of its own crashes |
| **Put it in the supervisor, with commands that take no virtual time** | Chosen. A status costs no round trip, and an action costs one to six |

Only what must happen between two calls is in the kernel: the reaction to a file operation, and damage, which would otherwise copy a 64 MB log through the socket to find its used part.
Strobes, repeated resets and the duty cycle of a starved CPU are alarms of the node, at which the pump stops.

The real init's decisions moved to `node-model`: triggers, holds, exits, I/O errors, the log's limit, the passing on of SIGTERM, damage, the duty cycle, the drift of a clock, the assessment of a survey and both archives.
They take the time as an argument, and reach files and processes through two traits. The order in which `init`, a restore and a repair follow one another is still written twice, in about 30 lines, since the real one is interleaved with saving it for the next agent.

## What the comparison with the sandbox found

Reading the two side by side found four places where the simulator would have treated a correct store worse than the real engine does.

- `/tmp` was emptied by a power loss, and `/var` could not be written. Both are on a real node's disk.
- A power loss at a trigger closed the store's sockets, so its peers were told. And a node that was off went on answering with resets, while one that returned left idle connections half open for ever.
- A healed clock rate left the monotonic clock ahead for good, where the real one slews back.
- A store's last stores to a mapping could fire a trigger in the middle of a power loss.

One difference is on purpose. A reboot restarts the monotonic clock, as Linux does. [The real engine can't](bugs/J-65-uptime-survives-a-power-loss.md) without failing toy stores that take that clock for a shared one, and those already fail here.

## Saved disks

An archive may have links that lead anywhere, so the real engine unpacks it inside the node. Unpacking it on the host and importing the folder would lose that. Rewriting the unpacker over commands would make a second one, with its
three-way merge. So `faultline` itself runs as a guest, and unpacks with the same code.

## Code coverage

A probe is one more breakpoint, whose trap draws nothing and takes no virtual time. Three other things already write to a guest's code, and each needed a rule.

| Where a probe falls | Rule |
| --- | --- |
| On a replaced instruction, such as `rdtsc` | The kernel's breakpoint never goes, and the probe is hit with it |
| On an atomic instruction | Each process lists the addresses whose breakpoint is a probe's alone. Any other also stalls the thread |
| On the instruction that a rewritten call moves into its stub | The stub gets the file's own first byte |
