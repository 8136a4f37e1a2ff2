# G-94 A known crash made a new latency failure

Status: fixed.

An independent test of the verdict's fixes found it. A store held writes for 0.7 s after a known crash, which counted as a stall, so `--allow-known` exited with 6. Only the recoveries from accounted exits were left untimed.

The recovery from a crash is untimed too, and G-90's rule covers its end. The test is "The recovery from a crash is no second failure" in the golden `availability/objectives.txt`.
