# W-25 On ext4, a power loss counted although a sync on the host had saved the node's writes

Status: fixed.

A review of the limits found it. Only five flushes in 2 s left the fault unconfirmed, since init's one tripwire could not tell a foreign flush from write-back or from the store's own `syncfs`.

A second tripwire is set half of the write-back age after the first, so write-back trips one and a flush both (`sandbox/src/inside/ext4.rs`). Init traps `syncfs` as well as `sync`, and so knows the store's own.
One foreign flush within the write-back age leaves the power loss unconfirmed. An older one saved nothing that write-back would not have.

The test is `as_root_one_flush_from_outside_refutes_a_power_loss_and_the_stores_own_do_not` in `sandbox/tests/faults/disk.rs`, which failed before the fix. As a control, three etcd nodes lost power after 70 s of write-back, and that was confirmed.

Cost: on a host that syncs often, more power losses are unconfirmed. Before Linux 5.19 nothing is trapped, so the store's own flush counts as the host's.
