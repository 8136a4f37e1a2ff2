# The simulator's processes, and what the supervisor trusts

A simulated run has to be cheap for each call, since five nodes of the reference store make 45,000 calls a virtual second at 100 op/s, and three of etcd 60,000.
It also runs a team's programs beside the tester, whose record decides a verdict. A prototype in C met the first need by running everything, the tester included,
in forks of one process that shared all state. That can't meet the second.

## Where a call is served

The first three costs are the prototype's. Nothing here measured them again.

| Option | Cost of a call | Verdict |
| --- | --- | --- |
| In a supervisor, through ptrace | 14 µs | 0.8 CPU-seconds for each virtual second of etcd, where the whole budget is 0.125 |
| In the guest's process, through a signal each time | 7.7 µs | Still four times the budget |
| In the guest's process, with the call rewritten into a jump | 55 ns, before the call's own work | Chosen |

Syscall user dispatch traps the first call from each site. The site is rewritten only if the decoder has seen one of two shapes there: a move of a constant to `rax` just
before it, or a comparison just after it to which no branch leads. In 60 s of etcd, 983 of 3.5 million calls and replaced instructions still took a signal.

## How the runtime is built and started

The kernel's state has to be in memory that all guests' processes share, and we wanted it to be ordinary safe Rust, with `Vec`, `Rc` and `Box<dyn>`.
Those hold addresses of code and of constants, which must then be the same in every process.

| Option | Why not |
| --- | --- |
| A `no_std` program at a fixed address, run by `exec` for each guest | Stable Rust needs `panic = "abort"` for it, which Cargo can't set for one package. So it needs a second target or a nested build |
| A library that is preloaded | Misses static programs, and so most of Go |
| An ordinary program with ASLR turned off | Needs `personality`, which a container's filter may deny |
| **An ordinary program that is run once by `exec`, and then forks** | Chosen |

Forks have the same addresses even with ASLR. The one `exec` is the boundary: the simulator starts with an empty environment and closes every descriptor but its three,
so it has no key and nothing of the record. A guest's `execve` takes a fresh fork of the root process, which has never run a guest, and maps the program itself.
The kernel chooses every address of a guest below 2^46, and the runtime and its C library are above that, so one range tells dispatch whose call it is.
The runtime is a plain `cargo build`, and a test runs it in the sandbox that adapter programs have, as a user with no privilege.

## Threads have no stack in the kernel

The prototype gave each thread a stack inside the simulator, and switched stacks to block. Here a call that must wait returns, and is made again from its start when
its thread is woken. What it must remember is one small struct. So a thread is only its registers, the kernel has no `unsafe`, a fork copies no Rust frame, and a core file
or a snapshot will find every thread in one place. The price is that each call must be safe to repeat, and that a wake-up needs a switch to the thread's process.

## The supervisor shares no memory

We planned to have the supervisor read the shared heap as hostile bytes. It turned out not to need it. Whichever process has the baton writes a report to a socket and reads
the next request, so a stop costs two switches of process. At 100 op/s through a guest client, the supervisor takes 3 to 4% of all CPU time with etcd or the reference store.

A guest can take over the simulator and say anything. So a message has a limit of 16 MiB and of 10 minutes, its times must lie within the run that was asked for, and it
may name only nodes and guests that exist. Our first guard against a simulator that never finishes counted reports at one instant. One that advanced by a nanosecond each
time would have passed it. The supervisor now charges each early report to the same budget of work that ends a storm.

## One clock for all nodes

The prototype let each node run 250 µs ahead, to save switches. With one clock, a trigger's kill finds no other node already past it, and the trace does not depend on where
the supervisor stops: a test stops every 27 µs and gets the same hash. That is what looking at a past moment needs. The cost is 2,500 switches of process a virtual second
for the reference store and 4,500 to 6,000 for etcd. In a profile of the reference store the host's kernel had 35% of the time, of which its scheduler had over half, the simulator 37% and the store 19%.
We did not build the other design, so we don't know how many of those switches it would save.

The reference store ran at 12 to 14 virtual seconds a CPU-second, against a goal of 20. In one sample of 7 s, about three quarters of its calls were clock reads, each of which saves the vector state and goes through
the scheduler. Answering those in the stub, as a vDSO would, is the first thing to try. Compiling the kernel at `opt-level = 3` in place of 1 changed nothing that rose above the noise.

## A paused tokio clock

Tokio can't be asked for its next timer, so a simulation can't be run up to it. Polling each millisecond would cost 1,000 stops for each idle virtual second. So each report says until when
the simulation is idle, and the task that drives it sleeps until then on tokio's clock. In the test that is 8 stops an idle second, all for one disk's write-back.
