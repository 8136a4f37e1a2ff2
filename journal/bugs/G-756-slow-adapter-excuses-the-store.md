# G-756 An adapter's slow start turns a missed recovery into `invalid`

Status: open.

An independent test of the fixes found it. A store never served again after a pause. With a program that takes 3 s to start, 2 runs of 2 were `invalid`, since "the adapter's program answered no request for over 2.25s". With no delay the run was a `store-failure`.

The cause is known only by reading. When the load is paused a driver starts a spare copy of the program, which gets requests at once. `watch` in `adapters/src/program/process.rs` takes its start for silence, and reports the adapter's failure just as the store is about to be blamed.
No fix has been tried. A spare's silence before its first answer should not count while the current process still answers.

Test: `tests/known-bugs/run G-756` is expected to fail.
