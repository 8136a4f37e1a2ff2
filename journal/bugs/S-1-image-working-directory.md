# S-1 An image's `WorkingDir` started the store on the host's file system

Status: fixed.

With `WorkingDir = /proc/self/fd/4`, a store read one file of the host and wrote another, by relative paths. This is runc's CVE-2024-21626.

A node's init kept descriptors of three host directories after `pivot_root`: its cgroup, that cgroup's parent, and the folder of a directory disk.
The store's process only marked them close-on-exec, so they were still open for its `chdir`. The same held for the lookup of the program and of its interpreter.

There are three fixes. Init now holds each directory as the root of a detached mount (`Beneath::detach`), so `..` leads nowhere, and it closes whatever it inherited.
The store's process closes every descriptor but its error pipe before `chdir` and `exec`. An image whose working directory is under `/proc`, `/sys` or `/dev` is refused.
Init still holds the parent cgroup and the folder of this run's directory disks, because it must remove its own entries from them even if its agent is killed.

The tests are `no_descriptor_of_init_leads_to_the_directories_above_it` and `a_store_cannot_name_a_descriptor_of_init_as_it_starts` in `sandbox`, and
`a_working_directory_among_the_kernels_files_is_refused` in `image`. Each node's start makes one more mount namespace.
