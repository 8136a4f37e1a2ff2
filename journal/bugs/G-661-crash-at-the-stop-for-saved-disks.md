# G-661 A crash at the SIGTERM of `tester.save_disks` passed

Status: fixed.

An independent test of the operator's tools found it. A store died of SIGSEGV as it was stopped. The run passed, and its disks were saved for the next.

The nodes are stopped after the record is sealed and the nemesis has ended, so nobody asked for their exits.

The controller now asks, and adds the new exits to the facts' unrecorded events, so that `faultline check` has them too. They are judged as in a rolling restart, after another check of the hosts. If one rules out a pass, no disks are saved.

Test: `a_crash_at_the_stop_for_the_disks_is_a_failure_of_the_store`, in `e2e/tests/runs/saved_disks.rs`.

Cost: a store that always answers SIGTERM with an error status must declare that in `store.expected_exits`, as for a restart.
