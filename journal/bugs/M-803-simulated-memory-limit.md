# M-803 A simulated run passed a store that broke its plan's limit on memory

Status: fixed.

- **Found by** the cheat `blame/leaks-memory`, in simulation. Only the manual said that `store.limits.memory` was not enforced there.
- **Fix.** The simulated engine refuses such a plan, so a hunt of it makes only real runs.
- **Test.** `what_a_simulation_cannot_test_is_refused_by_name`.
