# N-1 A crash was excused by a fault that came later

Status: fixed.

A node aborted as it recovered from a kill, and 2.7 s later the same script filled or wiped its disk. The run passed. The nemesis excused exits by
every step that an episode intended, from the moment that the episode began. `expected_exits.after` had the same flaw.

Each node now has a list of what it has been exposed to, with a start and an end (`nemesis/src/supervise/exposure.rs`). A step polls its nodes for
exits, writes the entry to the coordination store, and only then injects. An entry is withdrawn if the fault did not reach the node, except for a full
disk, which a store can see with `statvfs`. We did not use the journal for this, since it lags a running episode by 200 ms, and a successor would have
had to choose between a wrong excuse and a wrong crash. A fault that `expected_exits.after` names is written first in the same way. We first let a
successor count each step that was due as begun, which excused an exit by a fault that was never injected.

Tests: `a_fault_excuses_no_exit_that_came_before_it`, and `a_successor_excuses_an_exit_on_a_disk_that_had_only_just_been_filled` as its control, and
`a_successor_expects_an_exit_only_after_a_fault_that_was_injected`, in `crates/run/nemesis/tests`.

Cost: a fault that damages a disk or fails its requests waits for one write to the coordination store, and so do its heal and the next start of its
node.
