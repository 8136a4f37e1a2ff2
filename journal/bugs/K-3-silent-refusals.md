# K-3 A correct store's night ended `unknown` if a refused `cas` did not say what it found

Status: fixed.

To explain such a refusal, the live checker makes the oldest pending write take effect. If that write was read later, the key was stuck and had to be checked whole, and a night's six hottest keys are too long for that.

A stuck register that can't be decided whole is now followed a second time at the end of the run (`analysis/src/streaming/recheck/second_pass.rs`). By then the record shows which pending writes are ever seen, and those
explain a refusal only if no other can.

The first attempt followed only the keys whose operations did not fit in `key_memory`. It missed those that fit and leave the checker no room, which are up to a fifth shorter.

Cost: such a run reads its record three more times before its verdict. A key that is that long, really is illegal, and has no witness among the operations around the point where it got stuck is still unknown.

Test: `a_long_register_passes_whether_or_not_a_refusal_says_what_it_found` in `analysis/tests/long_runs.rs`.
