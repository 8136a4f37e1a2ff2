# G-30 The report's banner called a missed latency limit a crash

Status: fixed.

An independent test of the clients and outputs found it, and reported: The report's banner says that the store "crashed by itself, or did not serve again" when it only missed a latency limit.

Where the cause is: crates/report/src/html/overview.rs:110. Line numbers are those of the build that was tested.

Fix: the banner names every kind of store failure. JUnit's test keeps its name, by which CI servers follow it.

Test: `the_banner_of_a_store_failure_allows_for_a_missed_limit`, which was not run before the fix.
