# N-32 A store's `sync()` could end its node

Status: fixed.

Init answers `sync()` by walking the store's files, to flush their mapped pages. If a directory became a file during the walk, init exited with "Not a directory", and the run was invalid. The walk allowed only for a directory that had gone.

The walk in `sandbox/src/beneath.rs` now skips whatever has changed under it. `as_root_a_directory_may_become_a_file_during_a_sync` in `sandbox/tests/faults/as_linux.rs` exchanges a directory and a file during 200 syncs.
