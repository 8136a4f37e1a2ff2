# G-619 A `log` that never again commits several partitions passes

Status: open.

An independent test of the group models found it, beside G-606. From its first restart on, a store refused every transaction over several partitions, and 2 runs of 2 passed.

A failed transaction is retried one partition at a time, which ends the wait for the store's recovery. No fix has been tried. G-606's fix for `transaction`, a retry that writes several keys together, may carry over.

Test: `tests/known-bugs/run G-619` is expected to fail.
