# D-571 The result said that the load had hardly asked a node that hung

Status: fixed.

A tester of [D-510's fix](D-510-blamed-for-requests-never-sent.md) found it. A node answered nothing for 6 s, with a limit of 3 s and a timeout of 5 s. Beside the right store failure, the result said that "the load sent few such requests, or none".

A lane counted as hanging only if its latest request was old. Each probe is a new request, so the report flickered although older requests had hung for seconds.

A lane now keeps the time of each request in flight, and hangs if the oldest has been outstanding for a quarter of the limit (`Lanes::tries`).
Measuring from the lane's last answer would have been wrong: a rare request to a node that last answered long ago would count as hanging from its first instant.

The test is `a_lane_hangs_for_as_long_as_an_old_request_does_although_probes_follow` in `driver`.
