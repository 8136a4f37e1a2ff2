# G-83 A `weak-reads` primary that lost an idle key's last write got `invalid`, and no violation

Status: fixed.

- **Found by** an independent test of the fixes of the clients. The fix of G-7 had caused it.
- **How it showed.** A primary lost the last write of 12 idle keys, which its replicas kept. The run was only `invalid`: "12 keys had no final read from every replica".
- **Cause.** While copies differ, a swap from the current value would repair a replica that is stuck. Only null was known to be out of date, so only null was swapped from.
- **Fix.** Each value of a register has a higher serial number than the one that it replaces, as in a Lamport clock. The final read swaps from each copy but the newest. A correct store refuses that, and a success proves the loss.
- **Rejected.** Remembering each key's order of values, since another driver may make the final read.
- **Test.** `copies_of_a_register_that_differ_are_swapped_only_from_the_older`, which failed before the fix. The finder's case is a violation on all 12 keys.
- **Cost.** A refused swap for each lagging copy that a final read meets.
