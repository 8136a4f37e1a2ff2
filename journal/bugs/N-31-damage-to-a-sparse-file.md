# N-31 A bit flip read every hole of every file, and lost the node

Status: fixed.

With a sparse file of 1 TiB, as LMDB makes, init did not answer for 60 s, and the run was invalid. To find the used part of each file, init read it backwards until it met a byte that was not zero.

It now reads only the file's extents, which it finds with `SEEK_DATA` and `SEEK_HOLE`. The FUSE daemon answers those for init. It still shows the store no holes, since a running store may have written to one through a mapping that the daemon has not seen.

`as_root_damage_skips_the_holes_of_a_sparse_file` in `sandbox/tests/faults/as_linux.rs` flips a bit in a file of 8 TiB, on both disks.
