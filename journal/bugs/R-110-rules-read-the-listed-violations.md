# R-110 What was withdrawn depended on which violations were listed

Status: fixed.

A review found it. Only the first 10,000 violations were listed, and the rules took the kinds to withdraw from that list. With a known bug on more keys than that, a loss that the host had caused was not withdrawn, and was reported as a new violation. Four other rules read the list too: which violations hold under any clock, whether a confirmed key is already counted, whether an early drain's loss still stands, and which confirmed keys were left out. A kind that first showed beyond the limit had no witness.

The tally now has, for each kind, the set of its keys and the ends of its earliest and latest witnesses, and the rules read only that. The list has a witness of each kind. So has what a checker commits during the run, even once its share of etcd is full.

`verdict/tests/many_violations.rs` judges each case with every violation listed and with as few as can be, and compares the results. `a_new_kind_is_kept_even_if_there_is_no_room` is in `live-check/src/confirmed.rs`.

The sets take one bit for each consecutive key, and about 30 bytes for a scattered one. The note that says how many witnesses ended before a host's trouble is still a lower bound.
