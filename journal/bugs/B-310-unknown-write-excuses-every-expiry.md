# B-310 Under `ttl`, one unknown write excused every later early expiry of its key

Status: fixed.

An independent test of the models found it. After one outage, each cold key had an unknown write. A store whose values then lasted 1.4 s of their 2 s passed, with about 700 early expiries.

Each read of nothing was judged alone, and an unknown write that arrives late and expires at once explains any one of them. But it takes effect only once.

Reads of nothing that have a write wholly between them now need different writes, and a write whose value is read afterwards explains none (`checker/src/promises/blind_writes/expiries.rs`). This holds for a slow acknowledged write too. `writes.excused` counts the expiries that needed an unknown write.

A greedy matching of reads with writes was the first idea. It is sound, but leaving an operation out can change which reads it picks, so a part of a legal history could be refuted, and witnesses would not be minimal. The rule is instead Hall's condition over every series of such reads.

The tests are `an_unknown_write_excuses_one_early_expiry` and its neighbours in `checker/tests/promises/unknown_writes.rs`. The oracle of `expiry_agrees_with_brute_force` tries every subset of the reads.

Cost: time that is quadratic in the early expiries which unknown writes explain. A key with 300 of them is in the test. A witness has two operations for each unknown write that it must outnumber.
