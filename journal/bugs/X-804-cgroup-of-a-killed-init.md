# X-804 The cgroup of a killed init outlived its run

Status: fixed.

- **Found by** CI, in `as_root_after_a_node_and_every_other_role_is_killed`.
- **Cause.** Init removes its store's cgroup as it exits, which a SIGKILL prevents. Only the start of another node on that host then removed it. The test passed whenever some other test started a node in time, so it failed when few tests ran at once.
- **Fix.** The sandbox removes abandoned cgroups once it has reaped an init, and waits up to 1 s for one that is not yet empty.
- **Test.** `as_root_the_cgroup_of_a_killed_init_goes_with_its_sandbox`, which fails without the fix when it runs alone.
- **Limit.** If the agent and the init are both killed, the next node on that host still has to remove it.
