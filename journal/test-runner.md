# Running the tests

`make test` must take under ten minutes on 32 cores, set-up included, and never fail by chance. About a third of the 900 tests start a cluster and mostly wait on the clock.
An overloaded tester rightly calls its run invalid, so those tests can't share too few cores.

| Option | For | Against |
| --- | --- | --- |
| `cargo test` | Nothing to install | One suite at a time, and no timeout |
| A script that runs three suites at a time | Nothing to install | A suite's 10 cores idle behind its slowest test. No timeout, filter or JUnit file |
| cargo-nextest, compiled | The upstream source | Every newcomer compiles a second large program |
| **cargo-nextest, from a wheel that is pinned by its hash** | 10 MB, and installed in seconds beside ruff and cargo-deny | A third party, Astral, builds it. Doc tests need a second command |

## The limits

The script's limits had passed ten times in a row, so `.config/nextest.toml` first kept them: 30 tests at once on 32 cores, and 10 for each suite that starts clusters.
Three kinds of test get more than before.

- The checker's differential tests use every core. Within one suite they shared a thread pool, but as separate processes each has its own. So they run alone, and first.
- Eight real runs must blame their store for a missed limit, and signal a process, so they can't be simulated. One was rightly `invalid` while the host took 37% of the CPU time. They run alone too, which adds about 3 minutes. Accepting `invalid` there would have hidden a false report of a starved host.
- Two sandbox tests run their whole suite again with fewer privileges. Each counts as 4.
- Hunts, batches and shrinking may have two runs at once. Each counts as 2.

Nextest gives each test a process, which would break a shared fixture, lock or port allocator. The tests have none: a cluster gets its own network namespace, or ports from the kernel, or a random loopback address.

### Fewer at once

Those limits starved a virtual machine of 32 cores whose host was busy. With 30 tests at once it had a load of 250, a third of its CPU time was stolen, and a run of 5 s took 40 s.
Of the first 290 tests 8 failed. Two were bugs, and of the others that were examined each had missed a time limit or left too much of its load unsent.
A run may also [leave less of its load unsent](bugs/C-10-load-not-sent.md) than before. So 16 tests now run at once on 32 cores, with at most 6 of `losses` and 4 of `fleet`. No test's own limits changed.

Later the host took 36% of that machine's CPU time, and its load was 147. Two tests of `home` failed while 6 of `losses` ran. In the one that was examined, the median wait for the record was 30 ms, so its 20 workers sent under half of the load,
and the run was rightly invalid. Now at most 3 of `losses` run at once, and `.ci/run` runs 10 tests at once on 32 cores, which takes about 5 minutes longer than `make test`. No test changed.

### As many as the host has room for

At 1,948 tests, ten at once took 18 to 23 minutes. Each test was then timed, with its CPU time:

| Suite | Tests | Seconds | CPU seconds |
| --- | ---: | ---: | ---: |
| `runs`, of `e2e` and of the nemesis | 373 | 3,459 | 2,241 |
| `cheats` | 164 | 3,345 | 1,839 |
| `losses` | 26 | 2,159 | 1,880 |
| `fleet` | 104 | 1,448 | 946 |
| `tools` | 66 | 601 | 341 |
| `faults` | 237 | 563 | 387 |

A test uses 0.65 of a core, so the floor on 32 cores is about 250 s. The limit of three for `losses` alone made 720 s.
A profile of two long tests had no hot spot: sends, syncs and wake-ups each took a few percent. So the gain is in how many run at once.

| At once | The host took | Seconds | Failures that starvation caused |
| --- | --- | ---: | --- |
| 32, with 6 of `losses` | 1 to 18% | 438 | None |
| 20, with 5 of `losses` | 25 to 35% | 766 | One skew bound of 148 ms, and two races in tests' own assertions or messages |
| 20, beside other builds and runs | About 25% | Stopped | Most of 11 failures in the first 170 tests, at a load of 370 |

No fixed number is both fast and safe, since the host's share varies from hour to hour. So ten tests always run, and up to ten more start only while under 8% of the CPU time is stolen
and 30% is idle (`scripts/await-headroom`). One that has waited for two minutes starts anyway, so that the suite ends on any host.

With that rule, and a third of the CPU time stolen, the tests took 962 s. No cluster was starved, but two sandbox tests failed:
`every_wall_clock_wait_and_timer_ends_under_a_strobe` had one of five waits that never ended, and `the_crash_of_a_server_that_nothing_reaps_is_noted_with_no_kill_and_so_is_the_next_servers` had a
SIGKILL that the server sent itself reported as an exit. Their group had been raised to 14 at once, and is back at 10.

- The first passed 260 more tries, and then failed 2 of 87 with eight at once on two cores. Two guesses from reading were wrong: a thread that does not stop soon, and a wait that is rearmed twice
  before its thread runs. The second is a real gap, but 2 of 299 failed with it closed. A log of each dropped deadline then showed a POSIX timer that init had tried to set through a thread that was ending. With the next thread tried, 759 of 759 passed.
- The second failed so once in 260 tries. The likely cause is a freed task that stayed in the BPF set of a node's tasks, and whose address another process took. Each fork now clears its address first,
  and 1,300 tries did not show it again. Two of those failed in another way, whose output was not kept.

`as_root_a_store_that_goes_on_tracing_its_own_thread_is_reported` failed once in CI, and 4 of 11 times with four at once on one core. A signal withdrew its first sync before init had received it,
so init knew of none. It now sees the gap in the calls' numbers, and 103 of 103 passed. Several copies on one or two cores show in a minute what idle cores never do.

The wrong guess was that `nice` would keep builds out of the suite's way. With builds in other shells at `nice` 19, the load still reached 370.

### No test starts anyway

At 3,290 tests that rule lost a whole submission. The host was busy throughout, so the ten extra tests each waited their two minutes and then started anyway, and hunts, which are in no group, never waited.
Twenty ran at once on a host that had room for fewer. Three failed:

| Test | Cause | Now |
| --- | --- | --- |
| A violation before a gap | Beside a gap, a shortage of CPU time is one more reason, and the test compares the whole headline | Simulated |
| A missed recovery in a killed run | No store is blamed for a missed limit during a shortage | Runs alone |
| A fleet's hunt and its shrinking | It allowed 15 s for two trials in a row, and the hunt's first run had taken over 10 | The search ends by itself, after 20 fresh runs. So does a local hunt's, which had the same limit |

To find every test of the first two kinds, a build was made that always reports a shortage. It ran 214 end-to-end tests: the first 92, and the 122 others whose code names a store failure, a headline or a list of reasons.
Ten failed: those two, and the eight that already ran alone. Do the same for a new test that needs a real store blamed, by setting `MAX_MEAN_DELAY` to zero.

Now seven tests that start clusters always run, and others start only after a second in which the machine was half idle and lost under a tenth of the time that it wanted.
None starts because it has waited. The suite still ends on any host, since a waiting test takes the next of those places that falls free.
With six places, and 45% of the CPU time stolen, none of the first 160 tests failed, but the suite would have taken over an hour. So after 30 minutes it gains a place every three.
Making a starved test again was not tried: it would hide a tester that starves itself.

### Tests that measured the host's wake-up latency

Three sandbox tests make 2,000 syncs while a signal comes every 200 µs or sooner. Each signal is a round trip through init, and a sync gets in only between two of them. So their time follows how long the host takes to wake an idle core:
one took 1.2 s on one core, 3.2 s on two and 6.6 s on 32, and over its limit of 30 s when the host was busy. The first guess was that they queued behind other tests' syncs, but they never reach the host's disk, and running them alone did not help.
They test that no sync is interrupted, and not how fast one is. Their signals and rounds are unchanged, and their limit now starts again after each 50 syncs, so a hang still fails. A slowdown of up to 40 times would not. The other tests that run the same loop share that limit.

### A `sync` on the host

Any program's `sync` saves what a test meant an ext4 disk to lose. Such a trial is made again, up to 4 times, if an idle disk beside it was saved too (`sandbox/tests/faults/host_sync.rs`).
At first any panic counted, so lost durable data could have been retried away. Now a trial is void only if it found an unsynced write that was kept, or the power loss's probe did. Everything else fails at once.

### Tests that were never started

One run of the suite failed with "15/1436 tests were not run", although none had failed. They were the last 15 of `fleet`, and the first of them was a hunt, which counts as 2.
Nextest looks at a group's queue only when a test of that group ends. Each such end freed one of the 16 places, which was too few for the hunt and went to another suite. Once the group was empty, nothing woke its queue.
A test that counts as more than one is now in no group. A project of ten tests that only sleep showed the same failure, and not with that change.

## The quick tier

It leaves out the suites that need root or a system package, and two that mostly wait: the driver's and the recorder's, which took 132 of 317 test-seconds.
The remaining 472 tests took 46 s on 4 cores.
