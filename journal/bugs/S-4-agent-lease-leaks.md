# S-4 A team learnt agents' lease ids, and ended other teams' runs with them

Status: fixed.

After an ordinary run, a team found among its own keys the lease of each agent that had hosted one of its nodes. It revoked them during another team's run, which ended `incomplete`.

The agent's handle for a run's keys kept the agent's lease, so its transactions left receipts under the team's prefix with that lease. The gateway took knowing an id as the right to use it.

A handle for a team's prefix now has no lease. The gateway also records who was granted each lease, in a key under that lease, and checks it at each renewal, revocation and put.
Another's lease looks the same as one that has ended. Only the operator may use any lease.

The tests are `a_lease_serves_only_the_team_that_was_granted_it` and `an_agent_leaves_no_lease_id_among_a_teams_keys`, in `e2e::fleet`.
A grant costs one more write to etcd. A renewal costs no more, since each agent caches the owners. A lease that an agent of an earlier build granted can't be renewed through one of this build.
