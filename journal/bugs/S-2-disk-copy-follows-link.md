# S-2 A team read any host file, as root, through the saved copy of its node's disk

Status: fixed.

A store kept exchanging files with links in a chain of io_uring requests, which the freezer can't stop. Its team paused the node and asked for a copy of the disk.
The copy held a file of the host that only root could read.

A pause that failed its probe still left the node in the state `Paused`, and the copy trusted that state. It then opened each file by its path, and followed links.
The links left the node through a descriptor of init ([S-1](S-1-image-working-directory.md)).

Init now probes the pause before every copy. `sandbox::Beneath` is the one way in which init opens a store's path: with `openat2`, beneath a trusted directory, following no link,
and only if the descriptor is of a regular file. Copies, listings, syncs, damage, canaries, wipes and the comparison with an image's files all use it.

The tests are `as_root_a_disk_is_not_copied_while_a_paused_node_still_runs` and `only_a_regular_file_with_no_link_in_its_path_is_opened_or_listed`, in `sandbox`.
A paused node whose pause has not held gets no copy of its disk.
