# G-49 A `repair` that a planned kill interrupts is run again, and may then fail for ever

Status: open.

An independent test of the operator's tools found it. A planned kill interrupts `repair`, which is then run again until it succeeds. One that begins with `rm -r`, like the guide's, now always fails, so the node never starts and the run is `invalid`. No document says that it must be repeatable.

What it takes: plain use (a kill within a repair, which here takes 2 s).

Where the cause is: crates/platform/sandbox/src/inside/init.rs, `Preparation::start` and `advance`. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/upkeep/known_bug_g_49_interrupted_repair_never_ends.py) is expected to fail.
