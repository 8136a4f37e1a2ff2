# P-305 A node that could never repair its disk was only `invalid`

Status: fixed.

- **Found by** the blind bug `t05`. After a damaged disk and a crash during the repair, its node exited at every start.
- **Cause.** An exit on a damaged disk is permitted, and excuses a wait in whose second half it falls, since the node "had not run for long since". A node that exits four times a second always has such an exit. One that hung instead was blamed.
- **Fix.** If the plan says that the node repairs itself, with `tolerates.repairs` and no `store.repair`, its sixth such exit since the store was last ready excuses nothing, nor does any later one.
- **Effect.** Two simulated hunts of two then caught `t05`, after 28 and 46 CPU-seconds. Its runs had been read, so that is no blind result.
- **What stays `invalid`.** With a `repair`, that command may be what fails. Without `repairs`, a node may rightly refuse its disk for good.
- **Test.** `attribution/repairs.txt` among the verdict's golden scripts.
