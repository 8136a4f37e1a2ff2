# G-122 A stall that began as a node rejoined met both objectives

Status: fixed.

An independent test of the core found it. Two nodes served while a third started, which met `recovery = "2s"`. As it rejoined, the store held every request for 6 s, and met `latency = "100ms"` too.

The fix of G-90 leaves the time until the first prompt answer to the limits on recovery, and gave that time no end. It ends when `objectives.recovery`, or else `ready.heal`, has passed since the heal.
So does the excuse of one node's stall that began in a fault.

The tests are "A stall that outlasts the limit on recovery is no part of the recovery" and the case after it, in the golden `availability/objectives.txt`. Both passed without the fix.
