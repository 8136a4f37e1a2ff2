# G-205 A store was blamed for a disk that its `repair` had left half done

Status: fixed.

An independent test of the fix of [G-49](G-49-interrupted-repair-never-ends.md) found it. A kill fell between the `rm` and the `cp` of a repair. The repetition failed at the `rm`, the store started without its log, and the loss was its violation.

Whether a failed repetition had nothing left to do can't be known. So init records it as a deviation: a run with no loss passes, and one with a loss, a crash or a hang is `invalid`, and says to make the command safe to repeat.
`a_repair_that_was_interrupted_may_fail_when_it_is_repeated` in `sandbox` tests that. The cost is a new kind of deviation.
