# D-152 If a plan's clock jumps spanned a log's `retention`, a correct store that measures age by its wall clock got `unknown`, and so did a store that lost messages

Status: fixed.

This was left by the fix for [M-8](M-8-retention-and-clocks.md). With such a plan, every message that was gone before `retention` made its topic unknown, since the checkers knew how far the clocks would jump but not when.
A loss at any time had been a violation before that fix.

After the last heal, the model now gets `clock_jumps` from the journal (`verdict/src/clock_jumps.rs`), and a jump adds to the age of just the messages that lived through it. The checker, the verifier and the brute force each have that rule.
The result, the evidence and the exports carry the list, so every later check agrees. A jump counts for 1 s after its heal, for a store that caches its clock, and until the heal of any fault that it overlapped, such as a pause.
The jumps of a lost nemesis count for their whole episode.

The live checkers still apply M-8's two standards. A topic that passes by those also passes with the times. If any topic does not, the controller checks the whole record again by itself, as it does when a checker is lost.

That fix at first let a store pass that lost every message at a restart during a jump. So a run is now `invalid` if only jumps excuse the absence of over 10% of the acknowledged messages. Under jumps that last for most of a run,
a small loss would still have passed, so it is also `invalid` if jumps excuse any message and over 50% met jumps as long as `retention`. A correct store that measures age by its wall clock gives the same replies, and so passes only if
the jumps meet a small part of the load. A store that keeps every message passes under any jumps.

The costs: that second check, on one machine, and `--fail-fast` does not stop for a loss that looks like retention. A message that lived through a large enough jump may be gone for any reason, since a store that loses it and one that expires it
give the same replies, and the result has a note that says so. The model's settings are copied everywhere, so a process keeps each distinct list until it ends, and refuses to read more than 1,000,000 jumps. An earlier build can't read a result that has the new setting.

The tests are `as_root_a_jump_excuses_just_the_messages_that_lived_through_it`, `logs_whose_clocks_jumped_at_known_times`, which compares with brute force, and those in `verdict/tests/clock_jumps.rs`.
The limits are tested by `as_root_a_log_that_loses_everything_during_a_clock_jump_does_not_pass` and `clock_jumps_excuse_only_a_few_messages_and_none_if_most_lived_through_one`. They made the first test's correct store need a load of 20 s, and not 7. Its rate is a fifth, since a long load on a starved machine was `invalid` at 400.
`as_root_a_log_is_held_to_a_retention_that_a_clock_jump_spans` expected `unknown` of the store that loses messages. The first test now runs that store, and expects a violation.
