# D-210 A panic that the store survived gave the next crash a known signature, and `--allow-known` exited with 0

Status: fixed.

A store logged "recovered from panic: the known bug", and 0.5 s later aborted with "panic: a new bug". [D-161](D-161-old-line-names-a-crash.md) covers only lines that are over 2 s old.

The signature was of the first fatal message of those 2 s. The last would do no better, since runtimes end with words that all crashes share. So it is now of all the messages, in order. Stack frames, warnings and a message that only repeats an earlier one's words
add nothing, so a Go program that logs its panic and then prints it keeps its signature. The excerpt quotes the first message and the last three, where it had the first four lines. It also keeps the line after Rust's "panicked at", which a backtrace used to push out.

A limit remains. A store that survives the known message and then dies with the same status and no fatal word has the log of one that dies of the known bug a moment after it has logged it.

Cost: a crash with several different messages has a new signature, which a plan's `known_failures` must list.

The tests are `a_panic_that_the_store_survived_does_not_hide_the_next` and its control `a_message_is_the_same_with_its_repeats_its_stack_and_later_warnings` in `verdict/src/log_excerpt.rs`, and the cheat `blame/known-warning-just-before-a-new-crash`.
