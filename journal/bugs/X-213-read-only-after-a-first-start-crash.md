# X-213 A store that a crash in its first start leaves read-only is only `invalid`

Status: open.

- **Found by** an independent tester.
- **How it shows.** After the crash of `faults.first_start`, a store says that it is ready and refuses every write. The run is `invalid`, since the plan or the adapter may be wrong, and its events say that the store survived. A store that admits that it is not ready gets a `store-failure`.
- **Cause.** The controller decides at readiness whether the store survived (`controller/src/false_starts.rs`). Only a start with no crash can show that the plan is right, and none follows.
- **Why it is open.** No write may be sent before the load, so the failure shows only once the record has begun. The control then needs a fresh segment, and the rules that join segments must turn the first one's "never served" into a failure only if the second serves. That was not tried.
- **Test.** `known_bug_x_213_a_store_that_a_crash_in_its_first_start_leaves_unable_to_serve_has_failed`.
