# L-400 A role's temporary files were in memory

Status: fixed. The volume review called it N-1.

- **How it showed.** The last check of an at-least-once run "spilled" 1,024 MiB for 28 million operations into the checker's `/tmp`, which was a tmpfs. With that memory limited, checkers and controllers died in turn, and a correct store was `invalid`.
- **The fix.** A role has no `/tmp`. Its `TMPDIR` is its own folder, on the disk of the run. A command with no `TMPDIR` spills to `/var/tmp` where `/tmp` is in memory.
- **Tests.** The sandbox's `isolated` fixture can't write to `/tmp`, and `history/src/spill_folder.rs` has the choice of a folder.
