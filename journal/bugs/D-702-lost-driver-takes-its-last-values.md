# D-702 A run can pass although a failed call of a driver that was then killed had received a wrong value

Status: open.

A review of the fix of [D-520](D-520-failed-final-read-is-not-judged.md) found it. A driver commits the values that it can't judge every 250 ms (`driver/src/unjudged.rs`), and goes on with its calls meanwhile.
If it is killed, the record may show a call as failed while the values that the call received are lost. If the store returned its only wrong value there, the run passes.

No fix has been tried. The gap can be narrowed but not closed: a driver that is killed just as a reply arrives loses that reply, whatever the call, and the record has the operation as unknown.
To rule out a pass for that would make nearly every run that loses a driver invalid.

What is left: make these values as durable as the call's outcome. They could go into the record, which changes its format. Or the outcome could wait for their commit, which makes each such call wait for the coordination store.

Test: `known_bug_d_702_the_values_of_a_failed_call_are_committed_before_the_next_call` in `driver`. It shows what a kill would lose, and not a whole run.
