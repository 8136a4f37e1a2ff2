# G-620 With `writes_per_key = 1`, any loss meets `max_loss`

Status: open.

An independent test of the group models found it, beside G-615. The loss of all 12 s of writes met `max_loss = "3s"`. A replica that was stale by 6 s met `max_staleness = "2s"`, and values that expired after 1.2 s met `ttl = "2s"`. Each was seen in one run.

A loss is measured between a key's own writes, and such a key has only one. It also retires at that write, and is not read again during the load. No fix has been tried. A second write would break a store whose keys are written once.

Test: `tests/known-bugs/run G-620` is expected to fail. It covers `max_loss` only.
