# Where the sandbox departs from Linux

## The problem

Init traps calls, traces threads and bends clocks, and four effects of that had outlasted every attempt to remove them:
[D-132](bugs/D-132-self-traced-thread.md), [D-134](bugs/D-134-unconverted-timeouts.md), [D-331](bugs/D-331-ignored-signal-taken-by-another-thread.md) and
[D-436](bugs/D-436-deadline-in-a-ring.md). Init [excused a crash](bugs/D-420-crash-after-a-known-deviation.md) if it came soon after one, by five conditions
with windows of 100 ms, 2 s and 10 s. A correct store was still blamed if it hung, if it failed a little later, or if the process that failed was a worker.

## The choice

Init records a typed deviation, with its time and its process or node, and concludes nothing (`sandbox/src/inside/deviations.rs`). It holds until the store
stops. The verdict has the one rule: a crash or hang after a deviation is inconclusive, unless it is a hardware exception.

With no expiry, a false deviation costs more, so each is recorded on narrower evidence than before:

| Cause | Before | Now |
| --- | --- | --- |
| A timer in true time | It was set, and the crash came within its length and 2 s of a slow clock | It reached its expiry after the clock had run slow, and was not cancelled or closed first |
| A ring and a jump | Any ring, for 12 s after the heal | An absolute deadline was seen, or the ring's requests could not be read |
| An ignored signal | Two stops of a thread within 100 ms | The thread stopped again without sleeping in between, by the kernel's count |
| The store's own tracer | From the third handover of a thread, for 2 s | Any tracing by the store, if a handler without `SA_RESTART` can run, unless an abort has begun |

| Option | Assessment |
| --- | --- |
| Excuse every traced process | Simplest. But the JVM, PostgreSQL and any shell wrapper set a handler that gets them traced, so none of their crashes would count |
| Make every deviation the node's | One less scope. A helper's `alarm` would excuse the server's panic. So only a descriptor's deviation is the node's, and a process passes its own on when it fails |
| Keep the old condition for rings, with no expiry | Every store with a ring would be excused for good by its first clock jump, which `kinds = "all"` always has |
| Convert a socket's timeout and `alarm` by the plan's slowest rate | Not built. At -90% they would last ten times as long on a healthy node, and a store could be blamed for the wait |

No new way to get the behaviour itself right was found, and the bugs' files list the attempts that failed. Their four tests now require the right behaviour or a recorded deviation.

## What was deleted

Init used to restart the calls of a thread that the store itself traced, by making the store's tracer do it. That cost a trap for each signal, which starved the
thread ([D-593](bugs/D-593-self-traced-thread-stalls.md)), so init also held the other threads. Such a store now has a deviation from the start, and both went: about 190 lines.

`woken.rs` and `short_write.rs` stay. Without them each `SIGCHLD` in a traced process would be a deviation, so a JVM that runs one child could never be blamed again, and a correct
program that does not retry `epoll_wait` would end `invalid`.

## How rare it is

One run each under `kinds = "all"`, with `clock-rate`, for 60 s at 300 to 500 op/s, on three shared cores:

| Store | Faults | Deviations recorded | Verdict | With a `SIGABRT` sent after 30 s of another run |
| --- | ---: | ---: | --- | --- |
| The reference store (Rust) | 72 | 0 | Pass | Store failure |
| The blind test's Raft store (Go) | 54 | 0 | Pass | Store failure |
| etcd | 42 | 0 | Pass | Not tried |

An earlier run of etcd, beside the other two, was overloaded before its first fault and was `invalid`. It recorded no deviation either. No store on the JVM or Erlang, and no PostgreSQL, was run.
PostgreSQL's backends use `setitimer`, so under `clock-rate` its later hangs will probably be inconclusive.

## Wrong guesses

- A ring that the kernel polls seemed always unreadable. Its first submission wakes the kernel's thread with a call, so init may see that deadline too, and record both kinds.

## What is left

A lone ignored signal still cuts short `sendfile`, `splice` and a transfer with a timeout in a traced process, and another thread may take one as it changes its mask. [Both are recorded](bugs/J-53-ignored-signal-cuts-a-transfer-short.md).
A socket's timeout is forgotten when the process that set it closes the socket, although a child may have inherited it.
