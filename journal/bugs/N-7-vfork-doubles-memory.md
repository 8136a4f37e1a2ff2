# N-7 A store that started a helper had its memory counted twice

Status: fixed.

A store of 320 MiB under a limit of 512 MiB ran `true` 40 times a second, and was killed over 20 times for its memory. A child of `vfork` or `posix_spawn` is in its parent's address space until its `exec`, and `/proc` shows all of that memory for both.

Init now leaves out a process that `kcmp` finds in its parent's address space. It compares before it measures, since the child may leave at any moment. Without `kcmp` it leaves out the children of a parent that is waiting in `vfork`. It also counts a second time before it kills, since a process that exits during a count leaves its share of shared pages to those that are counted after it.

The test is `memory_that_a_child_of_vfork_borrows_is_counted_once` in `sandbox/tests/faults/limits.rs`. A store that does outgrow its limit is still killed, in the test above it.
