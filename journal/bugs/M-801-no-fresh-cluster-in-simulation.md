# M-801 A simulated store that failed after a crash in its first start was `invalid`

Status: fixed. An independent tester found it too, as X-305.

- **Found by** the cheat `schedule/first-start-is-not-atomic`, in simulation.
- **Cause.** The store is blamed only once a fresh cluster has started with no crash, and the simulation's agent could not give one.
- **Fix.** It stops the roles, wipes the nodes and deletes the abandoned record. A simulation that has had a problem of its own still gets no fresh cluster.
- **A wrong first version** kept that record. Its streams have the ids that the next cluster's get, so the checker read the wrong workers' numbers, and reported 31 corrupt values.
- **Test.** `a_start_with_few_steps_is_crashed_all_the_same`, which has three clusters and requires that the failed start is the run's only reason.
