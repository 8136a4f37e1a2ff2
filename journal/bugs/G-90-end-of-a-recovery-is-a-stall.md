# G-90 The end of a recovery was a latency failure

Status: fixed.

An independent test of the verdict's fixes found it. A store that said it was ready after a kill, and held writes for 0.7 s, got a `latency` failure: the fix of B-401 counted that time as a stall.

No stall counts between a recovery and the first prompt answer. The requests that were sent still do. The test is "The end of a recovery is no stall" in the golden `availability/objectives.txt`.
A refusal is a prompt answer, so a store that first refuses and then holds requests is still taken to stall.
