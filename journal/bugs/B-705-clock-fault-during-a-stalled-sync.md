# B-705 A clock fault during a stalled sync was never confirmed

Status: fixed.

An independent test of the faults found it. A correct store's only thread waited in a stalled sync when its clock jumped. It read the wrong time once the stall ended, but all 4 attempts were unconfirmed and the run was `invalid`.

The probe gave a running store 5 s to read its clock, and excused only one that was paused or stopped.

A store that has read no clock while its slow disk holds a sync is treated like a paused one: the fault is in place, and counts once the store has read it. The test is `as_root_a_clock_fault_waits_for_a_store_whose_only_thread_is_in_a_stalled_sync`.

The first attempt looked for threads in the state `D`, and changed nothing. A thread that waits for FUSE is in `S` until it is sent a signal.
