# G-751 Most copies of a program did not know the plan's `redelivery`

Status: fixed.

An independent test of the first fix of [G-638](G-638-library-holds-a-delivery.md) found it. Copies that had had no `prepare` held a delivery for 2 s, so a correct queue with `redelivery = "200ms"` and a short `ready.heal` was `invalid`.
That file has the fix and its tests.
