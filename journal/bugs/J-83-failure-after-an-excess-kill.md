# J-83 A real failure is only invalid after an unplanned kill, and so is a store that kills itself

Status: fixed.

- **Found by** a review of the journal.
- **The first half can't be fixed.** A kill that the store need not survive may damage data that is first read at any later time.
- **Cause of the second.** Every death by SIGKILL or SIGTERM was put down to the host, although BPF shows each signal that the host sends.
- **Fix.** An exit says that it is self-inflicted if BPF saw no signal to stop from outside the node since the store's start, and no SIGKILL from the kernel. Such an exit is a crash.
- **Why "none was seen" is not enough.** The OOM killer signals from whichever task is allocating, which may be the store's own. So the kernel's kills have a counter of their own. Older records also say "none" without that knowledge, and keep their verdicts.
- **Tests.** `as_root_a_kill_is_self_inflicted_unless_the_host_or_the_kernel_has_sent_one`, and a case in the golden `attribution/exits.txt`.
- **Cost.** One more BPF map for each node. Without BPF the run is still `invalid`.
