# Keeping a simulation exact

A replay must have the same trace on any core and on any machine. These are the leaks that needed a decision.

## Instructions that tell of the machine

`cpuid` gives the core's number and the processor's features, by which programs choose their code. `rdtsc`, `rdrand`, `rdseed` and `rdpid` differ each time.

| Option | Verdict |
| --- | --- |
| Have the processor trap `cpuid` and `rdtsc`, and hide the rest from `cpuid` | Many virtual machines and older AMD processors can't trap `cpuid`. A program may use `rdrand` without asking |
| Search the bytes for their encodings | Two bytes match by chance once in 64 KiB, inside other instructions |
| Decode each executable section from its start | OpenSSL keeps tables of constants in its text, and a changed byte there corrupts a store |
| **Decode each function that the unwind tables list, and each gap that holds only valid instructions** | Chosen. Go's text has no such tables and no data, so all of it is decoded |

Each of those instructions becomes a breakpoint when its file is mapped, on every machine, so the usual path is the one that is tested. The processor's own traps are turned on only
in a process that generates code. Decoding is part of start-up, which takes 0.23 to 0.30 CPU-seconds for three nodes of etcd with four virtual seconds. A cache on disk could save some of that.

Guests see a Haswell. One answer is not Haswell's: the size of the XSAVE area is that for AVX-512, since glibc's lazy binding saves all that the host has enabled, and would overrun a smaller one.
The runtime saves the whole vector state at each call, AVX-512 included, since its own C library uses those registers and a guest may have been compiled for them. With the other registers that was 10% of the
reference store's profile.

One leak is known and left. A guest's own XSAVE writes which components were in use, and a signal of the host's can change that. It shows only if the guest then writes uninitialised stack. No replay has shown it.
Replays were compared only on one AMD machine.

## Switching threads at atomic instructions

With switches only at calls, a lost update between two locked sections never shows.

| Option | Seeds that lost an update, with three threads and 900 deposits |
| --- | --- |
| Breakpoints that fire once, at 32 random atomics of each file and one more every 64 calls | 0 of 200 |
| **Every atomic until it first runs, and then one of those that have run every 32 to 511 calls, by the seed** | 5 of 200, and 172 with 30,000 deposits |

The first option was a wrong guess: nearly all of the C library's atomics never run. The second also stalls every rare path the first time that it is taken.
Its cost depends on the seed's pace. etcd ran at 9.2 virtual seconds a CPU-second with 17,000 stalls a minute, and at 8.3 with 98,000.

## Busy waits

Stalls hung etcd within its first six runs with faults. Go's background sweeper waits for another sweeper in a loop that takes locks and makes no call, and that other thread was stalled.
Real programs rely on preemption in this way, and a wrong `invalid` is a false alarm. A timer can notice such a loop, but at a random instruction.

| Option | Verdict |
| --- | --- |
| Count instructions | Needs performance counters, which virtual machines often lack |
| Keep every atomic trapped while a thread is stalled | Costs two signals for each, and misses a loop of plain loads |
| Start again from the beginning, with a note to preempt there | Exact, but costs the limit on CPU time and a second run each time |
| **Single-step the loop, prove that it is an exact cycle, and stop at its state with the least hash** | Chosen |

If the registers and all written memory come back to what they were, then the moment at which the timer fired has left no mark. It takes about two ticks of 4 ms to find, and
happened 0 or 1 times in a virtual minute of etcd. A `pause` instruction is cheaper, and always traps unless its loop only counts down.

A loop that counts its turns is no cycle. The JVM ran into one within its first 12 s, in both of two runs: `java T.java` never finished while its threads were stalled.
We did not find which loop. A process that generates code is now not stalled, and that command then gave the same trace twice.
No such loop showed in 245 seeds of etcd, 243 of the blind Raft store and 138 of the reference store, each with five kinds of fault at 100 op/s.
If a store without generated code ever has one, the third option is the next to build.

## The JVM

Not stalling the JVM was not enough. Two of the first six runs of ZooKeeper's plans spun in `SharedRuntime::handle_wrong_method`, which a Java thread repeats until
the compiler's thread has finished replacing a method. That thread had been switched out at a call. A turn takes several locks, and saves the flags with `pushf`, at which the search for a cycle gives up.

| Option | Verdict |
| --- | --- |
| Switch a JVM's threads only when one blocks | It can block in the same place, and Java's own races would hardly ever show |
| Teach the search `pushf` | Three laps of thousands of instructions, at 17 µs a step in a virtual machine. It still fails on a loop that counts |
| Start again with a note to preempt there | Costs the 10 s and a second run, in one run of three |
| **Count the atomic instructions of the virtual machine, in stubs, and end a time slice at every 4,096th** | Chosen |

An instruction gets its stub when its breakpoint first fires. It must have the five bytes that a jump needs, and overwrite the flags that `dec` changes. That leaves out
glibc's mutex, and includes the JVM's fences and reference counts. A loop that never ends now ends as a storm, at the same point in every replay.

Atomic instructions in generated code are neither counted nor stalled, since nothing tells where its instructions begin, and the JVM patches and moves them. That costs races, and not exactness.

At 100 op/s the simulation then showed what the real engine has shown of `zookeeper.toml`, `zookeeper-all.toml` and `zookeeper-repair.toml`, with no spin in six runs of the last two. `zookeeper-log-gap.toml` and `zookeeper-snapshot-overwritten.toml` had already shown their bugs.
One failure looked like the emulator's: after an early power loss, 3.8.0 said `No snapshot found, but there are log entries`. It does not sync `snapshot.0`, and the real engine showed the same with `persistence = "journal"`.

With that first start saved, three servers passed under power losses of all at once, and lost acknowledged writes with `forceSync=no`. Each had one run.

A JVM's start takes about a CPU-second and hardly any virtual time, so a server that can't start is dear: one was started 368 times in 112 virtual seconds.
[Two end-to-end tests](patches/simulated-zookeeper-and-go-tests.patch), of ZooKeeper and of the adapter in Go, were written and have not been run.

`kafka.toml` passed its one run unchanged. PostgreSQL needs [System V shared memory](patches/system-v-shared-memory.patch), which agrees with Linux in its test, and then `PR_SET_PDEATHSIG`. RabbitMQ first needs descriptors to be passed.

## Calls against the real kernel

The same C programs run on Linux and in the simulator. Fixed scripts found the missing `sendfile`, and a test fails if any emulated call but `sync` is made by none of the programs. Seeded random sequences found five differences within 40 seeds of 300 calls:

- `lseek` succeeds on an eventfd.
- `FIONREAD` works on a pipe's writing end.
- Closing a Unix socket that has unread input gives its peer `ECONNRESET`.
- `link` follows a source that ends with a slash.
- The order of errors for paths that end with a slash. That is not copied, and for those paths the test compares only success.

Calls with wild arguments found that running a sparse file of 16 TiB ended the simulator, and that a bad pointer cost up to 2 GiB of memory before it was refused.

The emulated kernel claims to be Linux 4.2, so that every later call can be refused by one rule. Robust futex lists were at first refused, in the belief that glibc then refuses a robust mutex.
[It does not](bugs/X-315-robust-mutex.md), so they are emulated.
