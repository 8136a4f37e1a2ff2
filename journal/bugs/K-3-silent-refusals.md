# K-3 A correct store's night ended `unknown` if a refused `cas` did not say what it found

Status: fixed.

To explain such a refusal, the live checker makes the oldest pending write take effect. If that write was read later, the key was stuck and had to be checked whole, and a night's six hottest keys are too long for that.

A stuck register that can't be decided whole is now followed a second time at the end of the run (`analysis/src/streaming/recheck/second_pass.rs`). By then the record shows which pending writes are ever seen, and those
explain a refusal only if no other can.

The first attempt followed only the keys whose operations did not fit in `key_memory`. It missed those that fit and leave the checker no room, which are up to a fifth shorter.

A key that long which really was illegal stayed unknown, unless it had a witness among the operations around the point where it got stuck. It is now searched from end to end in windows, each with the earlier writes that it saw
and their first sightings (`recheck/further/windows.rs`), and the verifier confirms the witness against an excerpt of the whole key.

Cost: such a run reads its record three more times before its verdict, and six if the key is illegal. The windows missed a witness that counts pending operations across many of them:
more returns to `null` in a night, say, than there were unknown deletes. That is [D-153](D-153-overdraft-in-a-long-register.md).

Tests: `a_long_register_passes_whether_or_not_a_refusal_says_what_it_found` in `analysis/tests/long_runs.rs`, and `a_long_register_is_violated_by_a_pending_write_that_comes_back_much_later` and
`a_long_register_is_violated_by_a_false_refusal` in `analysis/tests/further`.

The original reproduction was run again at `c4fcc52c`, on a heavily loaded machine, with `key_memory` scaled down to 256 KiB. One of its five runs still ended `unknown` at that limit, and four passed.
That run's record was not kept, so the cause is not known and no test shows it. An adapter that gives `found` avoids it.

The simulation of `long_registers_with_many_pending_writes_and_silent_refusals_pass` does show it, with wider settings: 400 seeds, 1 to 30% of operations unknown, landing up to 3 s late. With `key_memory` at 1 MiB all 400 pass.
At 256 KiB three end `unknown`, each with 15% or 30% unknown; one of them has no deletes (seed 182, 15% unknown, every one landing, up to 3 s late). So the memory limit is part of the cause. Which search exceeds it was not found, and nothing was changed.
