# D-610 A store that serves in bursts can be blamed for a final read that misses them all

Status: open.

A review of the code found it, as a part of [D-415](D-415-overload-with-no-success.md). If most keys are read in one burst, the few that are left look singled out, since the final reads take their requests to be independent (`Transient` in `driver/src/unanswered.rs`).
A key whose reads miss every burst for a whole `store.ready.heal` then gets a store failure, where the run should be `invalid`. No run passes by it.

One fix was tried. It took the longest run of failures that ended in a success as one outage, and blamed a key only after 20 times as many, which puts chance below one in a million if a key meets every second burst.
This bug's test then passed, but `the_last_key_may_be_unlucky_if_the_others_too_succeeded_only_after_many_failures` failed: a dead key was no longer blamed after 100 failures. One election during the final reads would have excused any dead key.

Test: `known_bug_d_610_a_final_read_that_misses_two_bursts_of_service_may_be_unlucky` in `driver`. The two `as_root_known_bug_d_610_` tests run the stores of D-340, and can fail only by chance, on a starved machine.
