# L-4 A full disk turns a confirmed violation into `incomplete` with no violation

Status: fixed.

On one machine, a disk that stayed full ended the recorders and the controllers, and the result had no violation although the run had printed one.

The violation was only in the checker's memory, and could be found again only in a sealed record. The command also passed the run's last facts to
itself through a file on that disk.

The violation is now kept in the coordination store, as for [O-3](O-3-abandoned-violation.md), and the command keeps the facts in memory. If even the
record can't be read, the verdict comes from the facts alone. A witness that ended after the disk filled is still not attributed to the store.

The test is `runs kept_violations::as_root_a_run_whose_disk_stays_full_keeps_its_violation`.
