# G-144 `check --consistency strict-serializable` passed a model that allows stale reads

Status: fixed.

An independent test of the readers found it, with `eventual` and `at-least-once-queue` files. The flag was neither applied nor refused, since the command took every model without transactions to be linearizable.

It lists the models that are, and refuses the flag for the others with exit 2.

Test: `a_model_that_allows_stale_reads_is_not_passed_as_strict_serializable`, which failed before the fix.
