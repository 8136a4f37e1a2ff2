# B-208 A store that was slow to become ready was never blamed

Status: fixed.

Independent tests of the verdict and of the operator's features (B-407) both found it. A store took 5.3 s to become ready, against a limit of 2 s. The run was `invalid` because "the tester was not asking",
although 1,100 requests were refused. The wait for writes began only at readiness, and the nemesis logged a refusal only after a whole `ready.heal`. The golden case had a refusal that no real run logged.

The record is asked from the heal on, and the nemesis logs for how long the checks said no, if the plan limits the recovery. A no within 100 ms of the yes is left out, since it may be a broken connection.
The tests are "No refusal of readiness was logged" and the case after it in the golden `availability/objectives.txt`, and `refusals_of_readiness_are_logged_if_the_plan_limits_the_recovery` in the nemesis.
