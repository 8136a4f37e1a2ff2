# D-403 A path of over 4,095 bytes in a node's data failed its disk faults, and left it with no saved disk

Status: fixed.

A review of the code found it. A store can make such a path by changing its directory, and no document stated a limit. Init listed and opened the store's files by their whole paths, which the kernel refuses at that length.
So a power loss on `ext4`, a flush of a FUSE disk, a wipe, a bit flip or a truncation failed, which made a correct store's run invalid, and a failed node's disk was not saved.

`sandbox::Beneath` now resolves a long path in pieces, each under the same rules: beneath the last, and through no link. Its listing opens a directory from its parent if it has just listed that.

The tests are `as_root_a_file_whose_path_is_too_long_for_the_kernel_is_saved_and_meets_every_fault` in `sandbox/tests/faults/disk.rs`, with a tree 10,000 deep, and
`a_long_path_is_resolved_in_pieces_and_no_link_in_any_piece_is_followed`.

Each file still takes time in proportion to its depth, so a tree that deep with a file at every level may outlast the limit on a request to the node.
