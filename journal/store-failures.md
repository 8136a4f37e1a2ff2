# Attributing a crash to the store

## The problem

A reference store that was aborted 21 times in 20 s passed, since every crash was restarted and its history
was legal. A store that never came back from a kill was `invalid`, and its report said "this proves nothing about the build".
Both are bugs that a team must not ship, so they now have the verdict `store-failure`. It blames the store without a witness, so
each rule below is about not blaming it wrongly.

## Detecting a crash

- *Poll each node's state.* That is what the watchdog did. It misses an exit that a planned kill or the restart at a heal
  overwrites before the next poll, and it does not poll a node while a fault holds it.
- *Poll a counter of exits.* The counter restarts when a node is created again, and a new nemesis does not know how far its
  predecessor had counted.
- *Chosen:* a node's init keeps its last 4 exits, each with a random id and an age. The journal has the ids, so each exit is
  counted once, and at the time that it happened.

## Not blaming the store wrongly

**Expected exits are classified when they are seen,** and not from the journal afterwards. The journal holds 1,000 failures. A node
that correctly refuses a damaged disk exits 4 times a second, and would fill it in about 4 minutes, hiding any later crash.

**Missing the recovery limit is not enough.** The nemesis may have been frozen through the limit, a heal may have failed, or a
machine may be out. So after the limit it checks that no network fault remains, that no node is stopped or paused by the tester and that every
machine answers, and asks the store once more. Anything else stays `invalid`.

**`--fail-fast` waits a minute after a store failure.** To stop at once would turn a violation that follows a crash into the
weaker verdict, and `selftest`, whose plans have at most 60 s of load, would then miss a seeded bug that crashes first.

**Disks are copied by the node's init.** The agent could read them through `/proc`, but it is root and the store can plant links.
Init copies regular files only, while the store is dead or frozen. A crashed node is copied before its restart. A running node is copied
only after the final reads, because freezing it is a pause, and the plan may not allow one.

**A crash under a supervisor.** Init is told only of its own children, so `while :; do server; done` passed however often the server aborted.

- *Trace the server.* Every signal would stop it until init answered, and the clock faults already use `ptrace`.
- *Read its status while it is a zombie.* That races the supervisor's own `wait`.
- *Count any replacement of the listening socket.* Patroni restarts PostgreSQL by design.
- *Count every process that ends badly.* Galera's `socat` fails whenever a partition cuts a state transfer.
- *Chosen:* a pidfd for the process that listens on the store's port. Since Linux 6.15 it gives the exit status after the reaping. On an older kernel init [does trace the server](bugs/D-430-supervised-crash-before-linux-6-15.md).

**A fault excuses a deliberate stop, and nothing else.** At first any exit after `EIO` or damage was excused. `SIGSEGV` and `SIGFPE` no longer are.
`SIGABRT` and `SIGILL` still are, since `abort` and a trap instruction are how many stores stop on purpose, and so is `SIGBUS`, which is how a mapped file reports an error.
