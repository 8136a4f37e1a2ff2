# D-511 An overloaded store is blamed if its overload begins with a whole limit in which none of a few requests succeeds

Status: open.

This is what [D-415's fix](D-415-overload-with-no-success.md) leaves. A review of that fix found it. The fix needs earlier failures among successes to compare with. The stores of D-340 become overloaded only when they restart,
so if a starved driver's first 50 requests all miss the bursts, the store looks just like one that is dead, and gets a `store-failure`. The same holds after 1.75 limits with no success.
The final reads also still take their requests to be independent. No run passes by it, and the reason is true: no request succeeded within the limit.

Asking for a fixed number of tries was rejected. A store that hangs gets few tries too, and one that hangs for over a limit and then recovers would no longer be blamed. The nemesis could instead put off the blame
for one more limit, and withhold it only if the store then serves and still fails many requests. That has not been tried.

The two `as_root_known_bug_d_511_` tests in `tests/e2e/tests/cheats` run those stores. They fail only now and then, on a starved machine.
