# X-214 An adapter's failure in a first start was the store's

Status: fixed.

- **Found by** an independent tester. A review had suspected it as R-109.
- **How it showed.** The adapter's program crashed for its first 8 s, and the store got a `first-start` failure that quoted the adapter's error.
- **Cause.** Any failure of `prepare` after the crash was the store's if the next start worked.
- **Fix.** A driver says when the failure was the adapter's own. The cluster is then set up again, with its crash. An adapter that hangs, or a `setup` that fails by chance, still looks like the store.
- **Test.** `an_adapter_that_fails_after_the_crash_is_no_failure_of_the_first_start`.
