# D-330 A wait that was converted for a node's clock changed the processor's flags, so a correct store could take a wrong branch

Status: fixed.

Linux keeps the flags across a system call, and rustix tells Rust's compiler so. The shim's trampoline made comparisons of its own after the call. A program that set the carry flag and called `poll` on a slow clock found it clear. No store was seen to go wrong, but since [D-134](D-134-unconverted-timeouts.md) each turn of an event loop may be converted.

The trampoline now restores the flags from the copy that the call leaves in `r11`. The test is `a_converted_wait_leaves_the_processors_flags_as_they_were` in `sandbox/tests/faults/shim.rs`, with no shim as its control.
