# X-219 A killed run lost the failure of its first start

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** The store failed after the crash in its first start, and the run went on without showing that. Once it was killed, `faultline check` listed no failure.
- **Cause.** The failure was only in the controller's state.
- **Fix.** As soon as the start with no crash has succeeded, the failure is in the record's prefixes and in the controllers' copies, and is announced like any other.
- **Test.** `a_failed_first_start_is_in_the_record`.
