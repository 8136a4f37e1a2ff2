# D-152 If a plan's clock jumps span a log's `retention`, a correct store that measures age by its wall clock gets `unknown`, and so does a store that loses messages

Status: open.

This is what is left of [M-8](M-8-retention-and-clocks.md). With such a plan, every message that is gone before `retention` makes its topic unknown. No loss passes and no correct store is blamed, but the right verdict can be known:
a jump excuses only the messages that were in the log while a clock moved, and the run records when that was. A loss at any other time was a violation before M-8's fix.

The live checkers and the verifier would need the times of the jumps, which only the journal has, at the end of a run. One way is to leave these topics undecided until then, and to put the times in the result, the evidence and the exports
beside the retention. The model's settings are a small value that is copied everywhere, and have no room for a list. That was not built. Until then, make a plan's jumps shorter than `retention`, as drawn jumps are.

Test: `as_root_known_bug_d_152_a_jump_excuses_just_the_messages_that_lived_through_it` in `e2e/tests/cheats/models.rs`.
