# F-10 After etcd was restored from a backup, machines kept a dead run's nodes and failed every new run

Status: fixed.

A restored etcd counts its revisions from the backup's. A watch ignored every read below the revision that it had seen, so an agent never saw its run's claim end. It also refused a new claim with a lower revision, as one that had ended.

A watch now believes an earlier revision once it has read one three times in a row, which takes about 9 s. One stale read is still ignored. An agent that is offered a claim with a lower revision reads both claims again, and
admits the new run if the old claim is gone.

Test: `a_watch_follows_a_store_that_was_restored_from_a_backup` in `coordination/src/store/tests.rs`.
