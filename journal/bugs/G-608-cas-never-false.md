# G-608 A store whose `cas` never compared passed a load with no contention

Status: fixed.

- **Found by** an independent test of the core.
- **How it showed.** With a million uniform keys and `vary = false`, 0 of 557 swaps had a false condition, and a store that always swapped passed.
- **Cause.** A swap always expected the value that its driver last knew.
- **Fix.** After 16 swaps with no refusal, or at first after 4, one is false on purpose. In turn it expects another value at the last key that was written, no value there, and another value at a drawn key (`driver/src/generator/false_swaps.rs`).
- **Rejected.** Making a run with no refusal `invalid`. A store that gets a false condition and swaps is a violation already, and a short run might have none by chance. Making every 16th swap false whatever the contention left more writes unread, and failed the test of that.
- **Test.** `some_swaps_are_false_in_each_way_although_no_key_is_contended`.
- **Cost.** With no contention, 6% fewer swaps succeed.
