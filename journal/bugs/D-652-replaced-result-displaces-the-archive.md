# D-652 After etcd was rebuilt, a replaced controller's result displaced the run's archive

Status: fixed.

A tester of the fleet found it. The leader's machine was lost just after it had written a result. The standby checked the run again and archived it, and the other machines pruned it. The lost machine returned, and etcd was later rebuilt. `fleet fetch` then gave the first leader's result, with no evidence, and put part of the real run under `superseded/`.

With no entry, a fetch looked for a finished attempt only if no single machine had a result. That machine was the only one because the archive lacked it.

A finished attempt now comes first, as in D-650, and the machine's result goes under `superseded/`. Its manifest of the record no longer replaces the archive's for being longer, which could happen with an entry too.

Test: `a_replaced_controllers_result_does_not_displace_the_archive`, in the archive's simulation.

Cost: none.
