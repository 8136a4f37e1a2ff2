# G-617 `faultline check RUN` gives other figures than the run did

Status: open.

An independent test of the models found it. With the reference store's `follower-reads` and pauses, a run counted 80 unobserved writes and `check` counted 75. With etcd's serializable reads, `writes.unobserved` differed in 3 runs of 3 that had violations, and `writes.excused` differed too. With no violation the two agree, and `check` repeats itself exactly.
A passing run of `refstore-own-model.toml` differed in `counts.observed_changes`: 2,433 and 2,416.

The cause for `writes` has not been traced. The finder's guess is that what a violated key counted before its violation depends on the live checker's batches, as in J-95. `observed_changes` depends on the order in which the operations arrived. No fix has been tried.

Test: `tests/known-bugs/run G-617` is expected to fail. It covers `writes` only.
