# G-614 A queue that delivers nothing during the load passes

Status: open.

An independent test of the models found it. An at-least-once queue told every dequeue of a 20 s load that it was empty, with about 1,000 messages waiting, and delivered them in the drain. The run passed, although it tested no delivery, acknowledgement or redelivery under its faults.

Any `ok` dequeue counts as a read that was served, and towards `min_success`. No rule asks for a delivery during the load, as `log` and `watch` do. No fix has been tried.

Test: `tests/known-bugs/run G-614` is expected to fail.
