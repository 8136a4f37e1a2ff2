# V-3 A supervised server that the host killed for its leak passed

Status: fixed.

A review of the design found it, and an independent test reproduced it. The host killed a supervised server that held 200 of its 256 MiB, and the run passed. With no supervisor it was `invalid`.
The rule for a supervised server's orderly stop came first, and never looked at the memory.

`verdict/src/attribution/exit.rs` first asks who ended the process, in the same way for every process. The verifier's own rule rejects such a pass too.
The tests are "Nor that the host killed a server which had used up its memory" and the two cases after it, in the golden `attribution/exits.txt`.
