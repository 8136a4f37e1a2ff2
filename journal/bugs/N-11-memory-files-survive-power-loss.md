# N-11 `/dev/shm` and `/run` survived a power loss

Status: fixed.

A store whose only copy was in `/dev/shm` passed a power loss. A correct store with a cache there, which a real machine keeps whole or not at all, found an old cache and got a violation. Both directories are on the node's disk, and a power loss treated them as disk.

A power loss now empties both, and copies the image's files into them again. They stay on the disk, so that they outlive a restart of the agent as they outlive a kill. A directory in which an image has a volume is not emptied, since a volume is durable wherever it is.

`as_root_a_power_loss_empties_the_directories_that_are_in_memory_and_a_kill_does_not` in `sandbox/tests/faults/as_linux.rs` shows it on both disks. Two tests expected the wrong behaviour, and now expect the loss: `as_root_every_writable_directory_loses_just_what_was_not_synced`, and the cheat `disk/syncs-in-shared-memory`.
