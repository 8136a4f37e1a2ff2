# The simulator's speed

The goals are 20 virtual seconds for each CPU-second with five nodes of the reference store, and 8 with three of etcd, at 100 op/s and counting every process.
That is 50 and 125 ms of CPU for each virtual second. Both are missed, and no change below was kept.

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
The second and third rows are on top of the rows above them, where those apply. The code of the first two is in [a patch](patches/quick-clock-reads.patch).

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

## Not tried

- **Fewer switches by letting a node run ahead.** A node's bursts are further apart than the 50 µs that the least latency allows, so little would merge.
- **Sharing a program's patched text between starts.** Each start copies every page that has an atomic instruction. Page faults had about 5% of a run with 160 restarts in 120 s.
- **Delayed acknowledgements.** Half of the 3,600 packets a second are bare ones. Their functions have about 2% of the profile.
