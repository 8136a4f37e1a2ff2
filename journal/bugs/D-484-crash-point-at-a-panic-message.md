# D-484 A crash point fired at the store's panic message, and the crash passed as a planned kill

Status: fixed.

A tester of the faults found it, with a crash point at `log: *`, which the search draws too. The store printed "panic: lease expired", and would have exited some milliseconds later. Init read the line first and killed it, and the run passed.
Init reaps before it reads lines, but that helps only if the process has already ended.

A kill or a power loss at a bare wildcard now passes over a line with a fatal word, and over every line of the next 200 ms, since those may be its stack dump. It stays armed. A pattern that names its line always fires at once.
These lines are not fatal: one at the level of a warning or below, and the Java exception under it, which Kafka and ZooKeeper log all the time.

The first fix put off every kill within 200 ms of a fatal word for 1 s, and a second tester found that this gave a new unearned pass. A store that loses data if it is killed within 0.4 s of "compacting" passed once it also logged
"current transaction is aborted", and PostgreSQL's crash point at "redo starts" came after the redo. Both were confirmed at their lines. So no kill is put off any more: it is prompt, or it is not reached.

The second fix passed over a fatal word for every pattern, until the store had survived that kind of line for 1 s. A third tester found another unearned pass: a crash point that named "LOG: compacting, dropped 3 aborted transactions"
skipped the first compaction, at which a kill lost data. A line that came once for each start could never fire. So only a wildcard is withheld now, and init no longer remembers what the store has survived.
The search draws no pattern that names a line: only `log: *`, `*` without the log's lines, and file operations.

The tests are `a_crash_point_does_not_hide_the_crash_whose_message_it_matches` and `a_crash_point_fires_after_a_fatal_message_that_the_store_survives`, in `sandbox/tests/faults/lines.rs`, and those of `sandbox/src/inside/triggers.rs`.
Of these, `a_crash_point_fires_at_once_at_the_line_that_it_names_just_after_a_fatal_message` shows the late kill, and `a_crash_point_fires_at_once_at_the_line_that_it_names_whatever_its_words` the skipped line.
The second fix had changed the test of a survived message to repeat it. It is printed once again, with a pattern that names it, and `log: *` must fire at a later, ordinary line.

`log: *` never fires at a fatal message that the store survives, such as PostgreSQL's `FATAL`, and so may fire after its `nth` event. It is not reached while such messages come less than 200 ms apart.

A crash counts if the process has begun to exit when the kill comes ([D-621](D-621-kill-during-an-exit.md)). A crash point can still come before a crash that has none of these words, whose message or dump has a line that a script names,
or that makes the awaited file operation on its way out. That crash then never happens, as after any kill at that moment, and no black-box tester could do better.
Take two stores that do the same up to the event: one exits 1 ms later, and the other loses data only if it is killed within that 1 ms. A prompt kill misses the first, and any other misses the second, as the first two fixes did.
