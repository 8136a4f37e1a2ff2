# N-6 A failed sync was reported to one descriptor, and dropped the data of the others

Status: fixed.

Two writers shared a file, each with its own descriptor, and each acknowledged only after its own `fsync` had succeeded. The first got `EIO`. The second succeeded although its page had failed too, and the next kill dropped that page: a violation. Since Linux 4.13 every descriptor that was open gets the error. The daemon had told the kernel to open files by itself, so it could not tell descriptors apart.

The daemon now numbers open files (`disk-model/src/handles.rs`). After a sync has failed with pages to write, the next sync of each file that was open then saves what it can and returns `EIO`. A file that is opened later gets no error, as in Linux.

The test is `as_root_a_failed_sync_is_reported_once_to_each_descriptor_that_was_open` in `sandbox/tests/faults/as_linux.rs`. The cost is one round trip to the daemon for each `open`, and one in the background for each last `close`.
