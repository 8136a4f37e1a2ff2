# J-51 A violation stood although a node may have died in an outage that outlasted the run

Status: fixed.

A review of the journal found it. A node's death is logged when its machine returns or is given up. A run that ended first, as one does at a violation under `--fail-fast`, had no excuse for what that death had cost the store.

A machine that stopped reporting its health over 5 s before another is taken to have killed its nodes then, in any role. If the plan's own faults may not do as much, later violations are withdrawn.
The comparison is between machines because all reports are old in a run that lost its controllers, whose violations must stand.

The tests are "The leader's machine went silent before the loss, and the run ended before it returned" in the golden `attribution/kills.txt`, which was a violation without the fix, and the two controls after it.

Cost: the violation is withdrawn too if that machine's nodes were alive all along.
