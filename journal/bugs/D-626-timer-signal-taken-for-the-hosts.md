# D-626 A signal from the store's own timer was taken for the host's

Status: fixed.

A tester of the faults found it. A job of the store limited its time with `timer_create` and SIGTERM, and the server's later panic made the run `invalid` in place of a store failure. A watchdog's SIGKILL withdrew a violation in the same way.

[D-435](D-435-sigterm-that-no-counter-sees.md)'s program takes the current task for the sender. A timer's signal is sent in an interrupt, which finds any task running.

The signal's code would tell, but Linux lets only a program under the GPL read it. The address of its `siginfo` tells too: a system call builds that on its own stack, a timer's is allocated in advance, and the kernel's own signals have none.
So the program now leaves out a signal whose `siginfo` is not within 32 KiB above the tracepoint's arguments.

The test is `as_root_a_signal_from_the_stores_own_timer_is_not_from_the_host` in `sandbox/tests/faults/exits.rs`.

Cost: this rests on where Linux keeps a `siginfo`, which is no promise of its interface. The tests of signals from the host fail on a kernel that changes that.
