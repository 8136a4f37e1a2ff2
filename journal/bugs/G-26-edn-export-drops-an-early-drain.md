# G-26 The EDN export dropped a drain during the load, and with it a confirmed loss

Status: fixed.

An independent test of the clients and outputs found it, and reported: A loss that a drain during the load proved is gone from the EDN export. `check` of it passes every key, and gives `invalid`.

Where the cause is: crates/report/src/export/mod.rs:106 omits `drained_at`. Line numbers are those of the build that was tested.

Fix: the export has an entry of the nemesis with `:faultline/drain` where each such drain began, and the reader takes it up.

Test: `a_drain_comes_back_between_the_same_acknowledgements`, which needs the new method. The finder's run failed before the fix, and passes.
