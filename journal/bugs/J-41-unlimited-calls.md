# J-41 A team could call any agent as often as it liked

Status: fixed for calls. The other half, on manifests, was bounded already.

An agent's work takes CPU from the run on its machine, and only a team's connections and buffers were limited. A team that does not have the machine now gets 500 calls a second there, after a burst of 2,000 (`agent/src/server/call_rates.rs`).
A call over the limit waits, and is not refused.

Sweeping, and pruning with trimming, are two loops that each take one run at a time. So they hold at most two manifests, or 960 MiB for two of the largest, however many teams and runs there are. We found that by reading, and did not charge them
to a team's quota: a sweep asks its own agent for a restore, which needs the same quota, so the two could deadlock.

Test: `a_flood_slows_only_its_own_team_and_never_the_machines_tenant`, in `agent`.

Not covered: calls differ in cost, and TLS handshakes are limited only in how many are under way.
