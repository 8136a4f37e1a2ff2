# Changing one node's clocks

Nodes share a kernel, so there is one real clock, and we may not touch it. An early throw-away prototype ruled
out the easy ways: libfaketime had no effect on static programs or on Go, and stopped Redis from starting, and
time namespaces refuse to move the wall clock. What worked was to redirect the vDSO at `exec`.

## A store that never asks for the wall clock

The probe needs evidence that the store was given the wrong time. In the prototype, a read of the wall clock wrote that evidence. But a well-made store may never do one:
it times everything with the monotonic clock, which is just why a jump can't hurt it. Its runs would all be
invalid, for being correct. The choices were:

- accept "the shim is mapped" as evidence, which is a mechanism and not an effect;
- require stores to read the wall clock, which a black-box tester can't;
- have the first read of *any* clock after a jump also work out the wall time, on the store's thread.

We chose the last. It costs one comparison on the monotonic path. A store that reads no clock at all still gives no evidence, and a test checks that.

## Less to go wrong at each exec

The prototype was C with a linker script. It parsed each process's vDSO and copied the shim in. Now the shim is
`global_asm!`, so the build needs no more tools, and it is mapped from the same file as the shared state. The stubs
find the real function relative to themselves, so the edits are the same for every process and are worked out once.

Init has one thread on purpose. With a second one to reap children, either could be handed the other's ptrace
stops, and a pause could land while an `exec` was half patched and hang the tracer. One loop makes both impossible.

Escapes are found by reading the page out of each process, not from `/proc/PID/maps`, which comes back cut short
for a process that is ending and would raise false alarms.

## Cost

Medians from `cargo bench --profile dev -p sandbox`, on a loaded machine:

| | True clock | Shim |
| --- | --- | --- |
| Read the wall clock | 26 ns | 36 ns |
| Run a program | 0.9 ms | 2.0 ms |
| From a jump to its evidence, in a store that reads a clock every millisecond | | 1.1 ms |

A node gets the shim only if its plan has clock faults. There is no shim for ARM, and `docs/reference/faults.md` lists the
kinds of deadline that are still not shifted.

## A monotonic clock that runs fast or slow

A lease is safe only while clocks run at nearly the same rate, and no jump of the wall clock tests that. The shim already replaced `clock_gettime`, so scaling what it returns was easy. The decisions were about the heal, and about waits.

### The heal slews

After a second at +10% the clock is 100 ms ahead, and it can't be stepped back.

| Option | Assessment |
| --- | --- |
| Keep the offset | Every absolute deadline must then be converted for the rest of the run, at 87 µs each |
| Step a slow clock forward | A follower would end its promise to a leader early, and a store whose lease allows for 10% would be blamed |
| **Run the other way by as much until the clock is true** | Chosen. It is what NTP does, and never leaves the rate that the plan tolerates |

The coarse clock is served from the fine one. With the drift added to a reading that moves only every 4 ms, a slow clock would go back between
two ticks. `CLOCK_MONOTONIC_RAW` stays true, as it does under `adjtimex`, which also gives the tests something to measure against.

### Which waits are converted

An absolute deadline that is not converted is wrong by the whole offset: a 40 ms wait on a clock that is 100 ms ahead lasts 140 ms. A relative
timeout is wrong only by the rate's share of itself. A seccomp filter can't be changed once it is installed, so whatever is trapped is
trapped all run long. Measured with an expired `pthread_cond_clockwait` in a loop:

| | No shim | Clock true | Clock drifting |
| --- | --- | --- | --- |
| A timed wait | 0.8 µs | 8.7 µs | 87 µs |
| Reading the monotonic clock | 23 ns | 36 ns | 37 ns |

At first `poll` and `epoll_wait` were trapped only over 100 ms, since an event loop makes thousands of shorter ones a second. But those then
[ended early on a slow clock](bugs/D-134-unconverted-timeouts.md), so all are now trapped. The figures that follow are from before that. Three etcd nodes at full speed on three cores made 3,504 and 3,951 op/s without the filter, and 3,887 and
4,022 with it, so its cost was lost in the noise. The reference store at 1,000 op/s on the FUSE disk cost each node's
init about 10% of a core under every kind, and 5% under crash points alone. A plan without `clock-rate` has no such filter.

### The probe

The prototype took two readings, to measure a rate. One is enough, since init knows the reading at the moment of the change, and it halves the wait.
