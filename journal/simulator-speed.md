# The simulator's speed

The goals are 20 virtual seconds for each CPU-second with five nodes of the reference store, and 8 with three of etcd, at 100 op/s and counting every process.
That is 50 and 125 ms of CPU for each virtual second.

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

| Change | Reference store | etcd | Kept |
| --- | --- | --- | --- |
| Answer up to 16 reads of the clock in the stub | 0.95 | 0.96 | Yes |
| Double the timer slack of a thread that only naps, up to 0.8 ms | Makes no such sleep | 0.87, with 2,900 switches in place of 5,500 | Yes |
| Ask for huge pages for guests' large anonymous mappings | 0.94 | 1.04 | No. It was within the noise, and each node's heap would grow in steps of 2 MiB |

**A wrong guess.** Three quarters of all calls were reads of the clock, so we expected a quarter of the time back. They were the cheap calls: they come in runs, from warm code, and in the profile the simulator's share fell only from 36% to 31%.

## Quick reads must not change what a seed can find

Reads of the clock were also three quarters of the points at which threads switch. So the scheduler now draws how many calls remain until the next switch, and a thread that has a runnable rival gets no more quick reads than that.
Quick reads also count towards setting the next breakpoint at an atomic instruction. With seeds 1 to 4, the numbers of stalls changed by at most 3%.

How many reads a thread gets can't depend on where the supervisor will stop, or the trace would. So a run may pass its time by all of them. At 25 ns each, as in a real vDSO, 16 of them and one call stay under the 1 µs that a report may be late.
While a clock's rate is wrong, and in the last 400 ns of a second, every read goes through the kernel, which keeps multiplication and carries out of the stub.

## Not tried

- **Fewer switches by letting a node run ahead.** A node's bursts are further apart than the 50 µs that the least latency allows, so little would merge.
- **Sharing a program's patched text between starts.** Each start copies every page that has an atomic instruction. Page faults had about 5% of a run with 160 restarts in 120 s.
- **Delayed acknowledgements.** Half of the 3,600 packets a second are bare ones. Their functions have about 2% of the profile.
