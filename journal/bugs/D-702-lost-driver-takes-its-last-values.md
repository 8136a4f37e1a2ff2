# D-702 A run could pass although a failed call of a driver that was then killed had received a wrong value

Status: fixed.

A review of the fix of [D-520](D-520-failed-final-read-is-not-judged.md) found it. A driver committed the values that it can't judge every 250 ms (`driver/src/unjudged.rs`), and went on with its calls meanwhile.
If it was killed, the record could show a call as failed while the values that the call received were lost. If the store returned its only wrong value there, the run passed.

A call's outcome is now recorded only after its values are committed, and the commit is made without waiting out the 250 ms. A call waits only for values that no earlier commit held, so a read that keeps failing with the same values waits once.
The same gap existed in the other direction: a value was dropped as soon as a reply held it, and that could be committed before the reply was durable. The driver now flushes the record first.

One loss remains, as for any call: a driver that is killed just as a reply arrives loses that reply, and the record has the operation as unknown. For these calls that lasts until the commit.
To rule out a pass for it would make nearly every run that loses a driver invalid.

Test: `the_values_of_a_failed_call_are_committed_before_the_next_call` in `driver`. It shows what a kill would lose, and not a whole run. The flush before a value is dropped has no test of its own.

Cost: a failed call with new values waits for the coordination store, also through an outage of it, and that time counts towards `final_reads_timeout`. Commits are more frequent, but the pause after each grows with its size, to 250 ms at 4,096 values, so a driver still writes at most 1.2 MB a second.
A call that succeeds on a group with such values waits for one more flush of the record.
