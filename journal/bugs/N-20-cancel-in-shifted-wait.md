# N-20 A thread that was cancelled in a converted wait was not unwound

Status: fixed.

During a jump, a C++ thread was cancelled in `sem_timedwait`. Its destructors did not run, its mutex stayed locked, and the store was blamed. The thread was waiting in the shim's page, and an unwinder finds call frame information only for code in a loaded object.

The vDSO is such an object. So the trampoline's `syscall` instruction now has a stub in the vDSO's spare room, with its own call frame information (`sandbox/src/inside/clock/vdso.rs`). Its entry in the unwinder's index replaces that of the vDSO's own `time`, which is never called again. The filter used to know a converted call by its address, which now differs in each process, so the call carries a mark in the unused half of an argument instead.

Two other designs were rejected. The unwinder knows a signal frame by the instructions after it, but those overwrite the call's result. Tracing the thread for the whole wait would send its signals through init.

`a_thread_that_is_cancelled_in_a_converted_wait_is_unwound` in `sandbox/tests/faults/shim.rs` tries five kinds of wait, in a static and a dynamic program. Each conversion now reads one more file of `/proc`.

The stubs need 132 spare bytes, and at first a vDSO without them kept the bug. They now replace the sections' headers in such a vDSO: see `a_vdso_that_fills_its_last_page_gets_every_stub`, in `vdso.rs`.
