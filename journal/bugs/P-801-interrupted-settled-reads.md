# P-801 Settled reads that the loss of the nemesis interrupted were not repeated

Status: fixed.

- **Found by** the audit's cheat `settled/diverged-without-nemesis`.
- **How it showed.** The nemesis died during a settled period, which was given up. The next kill repaired the diverged replica, and the run passed.
- **Cause.** The lost period counted against the share of the load that settled reads may take, so no other was allowed.
- **Fix.** A period that was given up is repeated at once, whatever the share, and the nemesis stays held meanwhile. After two failures the rest is still left to the final reads.
- **Limit.** A driver that is lost takes its suspects with it, and a new controller does not know of a period that its predecessor began.
- **Test.** `settled_reads_that_the_loss_of_the_nemesis_interrupts_are_repeated`.
