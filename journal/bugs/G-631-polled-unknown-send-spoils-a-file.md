# G-631 A Kafka file is `invalid` if a key's only sends were unknown and were polled

Status: fixed.

An independent test of the readers found it. The reason spoke of final polls, although the file was polled to its end.

A topic with polls and no acknowledged message counted as not read to its marker. That is right for a run, and another tool's file has no marker. The reader now opens each topic that was polled, and such a topic then owes none (`checker/src/log/tally.rs`). Opening it was tried alone first, and changed nothing. `kafkas_polls_are_checked_against_its_sends` has the case.
