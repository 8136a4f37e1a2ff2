# B-807 A violation was printed before it was saved

Status: fixed.

An independent test of the documented limits found it. A script killed `faultline run` on seeing the line `violation:`, and `check` then listed no violation, in 6 runs of 6.
W-39 was the same on a fleet, and was a documented limit: the violations of the last 0.5 to 10 s were only in etcd, and were lost with it.

The command printed a violation when a checker committed it. The copy on disk followed the same key, and nothing ordered the two.

Every output takes its failures from the run's status, and the status counts a failure only once it is saved (`controller/src/announcements.rs`). The leader writes a request to the coordination store.
Each controller refreshes its copy, syncs it and writes a receipt. The leader waits for the receipts of two machines, or of one in a local run. After 5 s it shows the failure anyway, and the status says what it is waiting for.
A local run's copy is written by its leading controller and no longer by the command, so a suspended command or a dead hunter does not stop it.

A count of violations in the receipt would not have done: a checker keeps only its first 256 KiB of them, so the copy's count can stay below the status's for good.

Test: `a_failure_can_be_judged_on_two_machines_before_any_status_shows_it`, in the controller's simulation.

Cost: the line waits for the leader's poll and its next status, which are 250 ms apart, and for one sync. While failures keep coming, etcd gets three more small writes a second, and each controller reads the journal once more a second.
