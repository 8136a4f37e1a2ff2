# D-231 A correct log whose replica lagged by over 5 s was `invalid`

Status: fixed.

This is [M-15](M-15-watch-lag.md)'s cause in another model. With a replica that showed each message after 6 s, the result was "final polls did not reach the marker at every replica", whatever `final_reads_timeout` was.
The driver replaces a marker that no reader has advanced towards for 5 s, since the marker may be lost. Every reader must reach the last one, and that replica always found a newer one due.

A marker's lifetime now doubles, up to 80 s, whenever a reader or a consumer group reaches a marker only after that was replaced, and stops short of the last (`driver/src/workloads/log/final_read.rs`). A reader that does not advance at all still gets a new
marker every 5 s. The cost: after such a lag, a marker that is lost or has expired is replaced later.

A first version doubled it whenever a reader stopped between the first marker and the last, which needs no lag. With that version, one run of a store that skips messages took 95 s in place of 20.

The test is `as_root_a_logs_replica_may_lag_by_seconds`. The cheat `replica-serves-nothing` and `as_root_a_group_that_never_delivers_one_partition_is_invalid` are its controls.
