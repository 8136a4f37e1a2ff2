# The simulator's speed

The goals are 20 virtual seconds for each CPU-second with five nodes of the reference store, and 8 with three of etcd, at 100 op/s and counting every process.
That is 50 and 125 ms of CPU for each virtual second. Both are missed. [The second attempt](#the-second-attempt) has what was kept.

## Where the time goes

`bench/simulation` with release builds, on a 2.8 GHz Xeon in a virtual machine, all of whose 32 logical cores were busy. It has a guest client and no tester. One virtual second has:

| | Reference store | etcd |
| --- | --- | --- |
| Reads of a clock | 31,300 | 41,500 |
| Other calls | 10,800 | 19,200, of which 7,300 are sleeps of Go's monitor thread |
| Switches of process | 2,500 | 5,500 |
| Stalls at atomic instructions, by the seed | 200 to 1,100 | 300 to 1,300 |

The reference store took about 100 ms for each virtual second. Its own code and the C library had 42% of that, the simulator 36% and the host's kernel 19%, half of that in its scheduler. The supervisor had 3%.

**The roofline** is the store's own time, which no simulator can remove: about 40 ms on that machine, or 25 virtual seconds a CPU-second. Each message needs a switch to its receiver, and there are 1,600 of those and 250 syncs.
At about 4 µs a switch that adds 7 ms. So a simulator whose calls cost nothing would reach about 21 there, before any tester. The goal of 20 can't be met on such a machine by tuning calls.

The profile is flat: no function of the simulator has 4%. Seven address spaces take turns on one core, and each runs for about 30 µs. We take most of the time to be misses of the caches and the TLB, in the store as much as in the simulator, but the machine has no counters to show that.

## What each change gained

Each row is the median ratio of CPU time, without start-up, over eight alternating pairs of 15 virtual seconds. Single pairs varied by 30%, so a few per cent mean little.
The second and third rows are on top of the rows above them, where those apply.

| Change | Reference store | etcd | Kept |
| --- | --- | --- | --- |
| Answer up to 16 reads of the clock in the stub | 0.95 | 0.96 | No |
| Double the timer slack of a thread that only naps, up to 0.8 ms | Makes no such sleep | 0.87, with 2,900 switches in place of 5,500 | No |
| Ask for huge pages for guests' large anonymous mappings | 0.94 | 1.04 | No. It was within the noise, and each node's heap would grow in steps of 2 MiB |

**A wrong guess.** Three quarters of all calls were reads of the clock, so we expected a quarter of the time back. They were the cheap calls: they come in runs, from warm code, and in the profile the simulator's share fell only from 36% to 31%.

## Why the first two were left out

Leaving start-up out of those ratios hid a regression. Whole runs with the tester, in three alternating rounds on an idle machine that was slowing down, gave these virtual seconds for each CPU-second:

| Run | Without | With both |
| --- | --- | --- |
| Reference store, no faults | 7.2, 7.5, 5.4 | 7.9, 6.6, 6.2 |
| Reference store, with faults | 4.8, 4.4, 4.1 | 4.7, 4.2, 2.9 |
| etcd, no faults | 3.9, 3.8, 3.3 | 3.9, 3.3, 2.1 |
| etcd, with faults | 3.6, 3.5, 2.9 | 2.8, 2.4, 1.7 |

Each start of etcd had become dearer. The first four virtual seconds of three nodes, with seeds 1 and 2:

| | Calls | CPU-seconds |
| --- | --- | --- |
| Neither | 38,000 and 34,000 | 0.25 and 0.26 |
| Quick reads | 787,000 and 157,000 | 0.50 and 0.32 |
| Both | 2,814,000 and 245,000 | 0.93 and 0.45 |

Computing takes no virtual time, so a loop that reads the clock until some time has passed runs for as many turns as that time has reads. A quick read cost 25 ns of virtual time, and a call costs 500. We did not find which loop of Go's that is.
We chose 25 ns because the number of quick reads can't depend on where the supervisor will stop, so a run may pass its time by all 16, and a report may be only 1 µs late.

The next attempt should charge 500 ns for each quick read, and allow a report to be 9 µs late. It should keep what the patch does for races: reads of the clock are three quarters of the points at which threads switch,
so the scheduler there draws how many calls remain until the next switch, and a thread with a runnable rival gets no more quick reads than that. The longer slack should then be measured by itself, with starts.

## The second attempt

This was on an AMD EPYC in a virtual machine, and began with a profile of a whole run of the blind Raft store, with every kind of fault at 100 op/s:

| Store | Simulator | Host's kernel, for the simulator | Supervisor | Adapters |
| --- | --- | --- | --- | --- |
| 12% | 26% | 23% | 34% | 5% |

**The roofline.** With the store's own time alone that run would be 8 times as fast, and the reference store's 4 to 5 times. But on that machine a switch of processes costs 4 to 6 µs,
a signal 7 µs, a single step 17 µs, and an exchange with the supervisor 12 µs. The reference store's 4,500 switches a virtual second take about 20 ms of the 50 that its goal allows, and its own code 30 ms or more.
So 20 is out of reach while each node is a process. Go's programs are linked at one fixed address, so they can't share a process.

Each cell has three alternating rounds on an idle machine, in virtual seconds for each CPU-second, with starts and the tester. `bench/simulation/runs costs` made four seeds of each plan, 24 runs at once.
The first two plans have no faults, and the last two have every kind. The third row and those below differ from the second in one thing each.

| Build | Reference store, 100 op/s | Blind Raft, 1 op/s | Blind Raft, 100 op/s | Blind sharded, 100 op/s |
| --- | --- | --- | --- | --- |
| `82336646` | 6.4, 5.1, 6.3 | 26.9, 23.5, 28.0 | 6.1, 5.0, 6.5 | 4.1, 3.2, 3.9 |
| `4e71b40e`, and [record files that stay open](patches/open-record-files.patch) | 6.1, 5.7, 7.6 | 27.1, 25.3, 30.8 | 4.5, 4.1, 5.0 | 2.4, 2.2, 2.7 |
| With no quick reads of the clock | 5.7, 5.5, 7.0 | 25.2, 22.2, 28.1 | 4.1, 4.4, 5.0 | 3.2, 3.3, 4.0 |
| Opening a record file for each append | 5.7, 5.8, 7.5 | 25.9, 27.3, 29.9 | 4.0, 4.0, 4.9 | 2.2, 2.4, 2.8 |
| [Huge pages](patches/huge-pages.patch) for copies of programs' text | 5.9, 5.9, 7.4 | 26.1, 24.8, 31.6 | 4.0, 4.2, 5.0 | 2.2, 2.5, 2.8 |
| Huge pages for heaps | 7.0, 5.2, 7.3 | 28.3, 26.3, 29.9 | 4.8, 4.1, 5.0 | 2.6, 2.3, 2.9 |

- **Quick reads were kept.** Each now takes 500 ns, as a call does, and a read at which the scheduler would switch still traps. With no faults they gain 5 to 9% for the reference store, and 7 to 14% for an idle Raft.
  With faults the two builds have other traces and so other faults, and four seeds say little. We did not find why the sharded store was faster without them.
  Before `thread-stall` existed, four seeds of it on a busy machine gave 2.38 without them and 2.35 with, and the same mix of other calls. etcd was not measured on the idle machine, where its runs left an empty trace.
  That machine has no etcd, and a run whose program is missing leaves just that. They ran once Debian's `etcd-server` had been installed. [Its speed](../docs/results/benchmarks.md#speed) of 2.7 to 3.2 is below the first attempt's 3.3 to 3.9, but the two did not run in turn.
- **Open files and huge pages were within the noise,** and were left out. Huge heaps removed 40 to 60% of the page faults, and none of the kernel's time.
- **Runs with faults became dearer,** because `"all"` now includes [`thread-stall`](thread-stalls.md). In one run of Raft, up to 65,000 breakpoints fired in a virtual second of that fault, against about 700 in others, and signals took about 30% of the run.
  [A budget](thread-stalls.md#what-stalls-cost) has since removed most of those. A trap at an atomic instruction that needs no signal would remove the rest. An instruction of five bytes can become a jump, as [the JVM's do](simulator-exactness.md#the-jvm).
- **An idle virtual minute** of three Raft nodes costs 2 to 2.4 CPU-seconds, 45% of it the tester's. The supervisor's profile is flat: 21% exchanges, 20% drivers, 16% the record, 14% the nemesis and 10% the controller.

Small programs ruled these out before they were built:

| Idea | Measured | Would save |
| --- | --- | --- |
| Another trap than `int3` | `int3`, `hlt` and `cli` all cost 7 µs, and an invalid opcode 13 | Nothing |
| A socket for each direction, or pipes | 12 µs an exchange with one socket or two, and 9 with pipes | About 1% |
| Saving less of the vector state | 175 ns a call, or 100 with `fxsave` | Under 1% |
| Caching the decoding of programs | About 9% of a run of etcd with 1 s of load | 2% of a run of 30 s |

## Not tried

- **Fewer switches by letting a node run ahead.** A node's bursts are further apart than the 50 µs that the least latency allows, so little would merge.
- **Sharing a program's patched text between starts.** Each start copies every page that has an atomic instruction. Page faults had about 5% of a run with 160 restarts in 120 s.
- **Delayed acknowledgements.** Half of the 3,600 packets a second are bare ones. Their functions have about 2% of the profile.
