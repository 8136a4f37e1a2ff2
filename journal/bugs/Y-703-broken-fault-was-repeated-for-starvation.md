# Y-703 On a busy host, a fault that could never work was tried 16 times

Status: fixed.

- **Found by** two tests of `e2e::runs`: `as_root_a_disk_that_keeps_its_unsynced_writes`, and `as_root_no_disk_fault_counts_if_clients_are_served_from_outside_the_node`, which had no verdict after 240 s.
- **Cause.** The fix of [X-802](X-802-starved-load-not-made-up.md) repeated every misfire in starved time. But starvation does not make a disk keep a write, or a packet cross a cut.
- **Fix.** A fault that a probe saw fail has only its three retries, as on a calm host. One that was not reached, missed the load or came late is still repeated.
- **Test.** `a_fault_that_a_probe_saw_fail_has_only_its_retries_on_a_host_that_is_never_calm` in `nemesis`. Its neighbours used a pause that never worked, and now use a slow disk that is not reached and a pause that misses the load.
- **The same mistake elsewhere.** A store that had already crashed got 12 such attempts too, so `as_root_a_disk_error_that_a_node_never_got_does_not_excuse_its_crash` had no verdict after 240 s. It now gets none (`nothing_is_repeated_for_starvation_once_the_store_has_crashed`), even if a gate knows that crash. And four short cuts that kept missing a light load took up to 242 s, so a misfire that has retries now gets 4 such attempts.
- **Cost.** A probe that fails only because it was starved uses a retry, since its evidence does not say whether it saw the opposite or saw nothing.
