# B-412 After an upgrade, `add-member` starts the spare with the oldest build

Status: open.

An independent test of the operator's tools found it. After all members are upgraded, `add-member` starts the spare with the oldest build. Real etcd rightly refuses it, and the run is `invalid`. No action can upgrade a spare.

What it takes: plain use (`builds` with `spares`).

Where the cause is: crates/core/plan/src/render.rs:88; crates/run/nemesis/src/executor/operations.rs:102-107. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/operators/known_bug_b_412_spare_joins_with_the_old_build.py) is expected to fail.
