# V-10 A late kill by the host erased an earlier missed limit

Status: fixed.

A review of the design suspected it, and an independent test of the verdict reproduced it. A supervised server stopped at 4 s, the store refused every request from 10 to 18 s, and the host killed it at 22 s. The run passed.

A harm was declared at any kill by a host, but was dated at the first stop that the plan did not tolerate. A store owes no service after a harm, so the miss was deleted.

A harm begins no earlier than the host's kill. The earlier stop still withdraws the miss, which leaves a suspicion, so that run is `invalid`.

Test: `a_harm_begins_at_the_hosts_kill_and_not_at_an_earlier_stop_of_unknown_cause`, in `verdict/tests/golden`.
