# S-3 A kept FUSE disk was mounted as ext4, and root wrote to any host file

Status: fixed.

A store chooses the bytes of its FUSE disk's image, so it wrote an ext4 file system there, whose `canary` was a link. After the agent restarted, its team asked for the kept disk as ext4.
Root mounted it, and init wrote its canary through the link, over a file of the host.

Both kinds of disk used the file `image`, and nothing compared the kind that was asked for with the kind that was kept. The canaries were opened by path.

A persistent disk's folder now has a file `kind`, and init refuses any other kind before it opens the image. The canaries are opened through `sandbox::Beneath`, which follows no link.

The test is `as_root_a_kept_disk_is_never_used_as_another_kind`, in `sandbox`. A disk that an earlier build kept has no such file, and counts as lost.
