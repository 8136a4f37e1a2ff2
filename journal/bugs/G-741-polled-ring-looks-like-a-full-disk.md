# G-741 A tracepoint's counter counted every hit until it had its filter

Status: fixed.

- **Found by** the work on [W-56](W-56-starved-host.md), whose new counter of failed calls reported a full disk in every run.
- **Cause.** A counter was opened enabled, and got its filter in a second call. One for system calls so counted the return from its own opening.
- **What it did.** Init opens the same counter for an ext4 node that has a polled ring. By reading, that node's disk was then taken for full, which withdraws its failures.
- **Fix.** A counter is opened disabled, and enabled once it has its filter.
- **Test.** `as_root_a_polled_ring_does_not_make_an_empty_ext4_look_full`.
