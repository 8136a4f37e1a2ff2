# B-311 With 50 ms of clock skew, a correct bank is `unknown`

Status: open.

An independent test of the models found it. With a skew bound of 50 ms, half of `skew_limit`, the correct reference store is `unknown` under `bank` at 2,000 op/s with no fault. Hot keys reach the time limit or 1 GiB. So they do with a delay of 25 ms to the clock and the default limits. At the default rate and limits, 3 s of load had no verdict after 130 s.

What it takes: Plain use, with a wide skew bound.

Where the cause is: run/driver/src/workloads/promises/mod.rs (`step` limits pending writes, not those that overlap within the skew); check/checker/src/promises/sums/search.rs. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/models/known_bug_b_311_bank_undecided_under_skew.py) is expected to fail.
