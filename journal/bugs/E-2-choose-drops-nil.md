# E-2 In an own model, `choose({ value, nil })` drops the `nil`

Status: open.

An independent test of the models found it. `choose({ value, nil })` has one outcome, so a cache that may forget gets `illegal-reply`.

What it takes: plain use of an own model.

Where the cause is: crates/core/model-file/src/sandbox.lua:93. Line numbers are those of the build that was tested.

No fix has been tried. [Its test](../../tests/known-bugs/models/known_bug_e_2_choose_drops_nil.py) is expected to fail.
