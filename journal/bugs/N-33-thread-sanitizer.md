# N-33 A program that was built with ThreadSanitizer could not start in a plan with a clock fault

Status: fixed.

It exited with "unexpected memory mapping 0x6ffe00000000", and the run was invalid. That was the address of the shim's page, in a range that the sanitizer reserves.

The page is now at 0x551000000000, just below where the kernel loads a position-independent program. The sanitizers leave that range to the program.

`a_program_that_is_built_with_a_sanitizer_starts` in `sandbox/tests/faults/shim.rs` tries ThreadSanitizer and AddressSanitizer.
