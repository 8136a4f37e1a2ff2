# G-756 An adapter's slow start turns a missed recovery into `invalid`

Status: fixed.

- **Found by** an independent test of the fixes.
- **How it showed.** A store never served again after a pause. With a program that takes 3 s to start, 2 runs of 2 were `invalid`, since "the adapter's program answered no request for over 2.25s". With no delay the run was a `store-failure`.
- **Cause.** When the store is overdue a driver starts a spare copy of the program, which got every other client at once. Its start was taken for silence, and reported as the adapter's failure just as the store was about to be blamed.
- **Fix.** A spare is asked `hello` or `leader`, and gets no client until it has answered. Until then its silence holds up no operation, so it is not reported, and no second spare replaces it.
- **Test.** `as_root_an_adapters_slow_start_does_not_excuse_a_store_that_never_serves_again`.
