# B-203 An expected exit just after its heal was a crash

Status: fixed.

An independent test of the verdict found it. A store exited 0.5 s after a clock jump's heal, as its plan declared. With the default `quiet` of 0 the next episode had begun, and the exit was a `crash`.

The cause and the fix are [B-202](B-202-expected-exit-long-after-its-fault.md)'s: episodes have no part in the rule.
The test is "It is expected just after the heal, although the next episode has begun", in the golden `attribution/exits.txt`. It replaces a case that asserted the wrong answer.
