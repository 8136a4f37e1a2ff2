# W-68 At speed, a rewritten call could crash a Go store

Status: fixed.

A review of the limits found it, and no crash was seen. In Go's `Syscall6` the 5-byte jump replaced two 3-byte instructions, so a thread that was preempted between them would wake inside the jump, and give a false lead.

That form is not rewritten (`sandbox/src/inside/clock/call_sites.rs`). Every other begins with one instruction of 5 bytes. The test is `a_jump_replaces_only_one_instruction`, which failed before the fix.

Cost: at speed, the waits that Go makes through `Syscall6` stay trapped. That was not measured.
