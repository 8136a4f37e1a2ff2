# K-507 A supervised restart that init missed did not begin a settling time again

Status: fixed.

A server that listens for under 200 ms ends unseen, so the settling time ran from the exit before it, and the last server could get its settled reads too soon.

Each server that init finds after another now counts as a start. The test is `as_root_a_supervised_servers_orderly_stop_is_reported_only_after_a_sigterm_from_the_host`, which counts them.
