# What etcd is trusted with

The plan was the usual one: every process holds an etcd lease, and etcd's own users and roles keep each
team under its own prefix. Both halves were tried against Debian's etcd 3.4.23 before anything was built
on them, and both failed. `bench/fleet/etcd-limits` shows each.

## A resumed leader expires live leases

Three members; 20 leases of 3 s, renewed through a follower; the leader frozen for 5 s. All 20 outlived
the election every time. But in 1 freeze of 4, all 20 were gone just after the old leader woke. It is a
race, so the share varies. On a fleet that is every agent killing its run because one etcd machine stalled.

| Option | Assessment |
| --- | --- |
| Longer leases | Any longer freeze does the same, and every failover waits longer |
| Require a newer etcd | Not tried. Debian's is what people will install |
| Endless leases, and revoke those whose remaining time shows no renewal | A renewal can slip between the look and the revoke. Its holder would believe in a lease that is gone, and the clock reference relies on that belief |
| **A renewal is a write, and expiry is a compare-and-write on it** | Chosen. The two can't both succeed. It costs a write for each renewal, and the agents must compact etcd's history |

One agent sweeps at a time, and counts a lease's silence only over rounds in which its own write went
through. So a lease also outlasts a restart of the whole cluster. `crates/platform/coordination/tests/fleet/failover.rs`
kills and freezes members while 12 agents hold leases and 4 race on a counter.

At first, any failed call made the sweeper stand down and start every lease's term again. On busy cores a call passes its 0.8 s limit every few seconds,
so a frozen machine's 10 s lease lasted 41 s and a role's 3 s lease 21 s. We had wrongly taken the test that showed this for a flaky one.
The sweeper now keeps its counts, and a failed call excuses 1.5 s of silence, up to 5 s. On two cores, losing each tester machine in turn took 65, 68 and 87 s before, and 69, 72 and 73 s after.

## Permissions don't hold

A user with no role at all is refused a read in a plain transaction, and is given it when the same read is
wrapped in a nested one. So a certificate that etcd accepts is as good as root's.

Teams therefore never reach etcd: it accepts only the agents' certificate, and agents pass teams' requests
on after checking each key. This turned out simpler than the plan. There are no etcd users to set up for a
new team, and a role speaks the same protocol to its own agent whether etcd or the embedded store is
behind. The price is one more hop, and that a role depends on its agent to renew its lease, which it dies
with anyway.

## A transaction whose reply is lost

With failover, silence is common. Sending again tells the winner of a race that it lost, and the first
copy may still land on top of newer writes. Reading back can't tell two writers of equal values apart.
So each transaction also rewrites a receipt key of its own, and after silence the client tries to void the
receipt: exactly one of the two succeeds. It costs one more key a write. `crates/platform/coordination/src/store/tests.rs`
holds it against a link that loses or delays half of all writes.

## The client

`etcd-client` needs `protoc` to build, and balances and reconnects by itself. We use eight methods, so
their messages are declared by hand on tonic and prost.

## A thousand agents

The first `bench/fleet/scale --machines 1000` failed, because etcd answered nobody for 30 s. An agent that had waited 0.8 s dropped its connection and dialled another member, so a slow etcd
got a thousand more TLS handshakes. That cause is from reading the code. Now a connection outlives a call that timed out, and retries back off at random.

etcd's load follows the number of processes, and not the rate of operations. These are development builds; [the benchmarks](earlier-figures.md#a-thousand-agents) have 30 runs on a thousand agents.

| | Requests to etcd a second | etcd, cores | All agents, cores |
| --- | --- | --- | --- |
| 30 idle agents | 51 | 0.16 | 0.02 |
| 2 runs at 50 op/s each | 176 | 0.42 | 0.13 |
| 2 runs at 4,000 op/s each | 172 | 0.32 | 0.13 |

Two guesses were wrong:

- **That 30 runs would start as fast as 3 do.** They took 70 s and not 2.4 s, most likely because of [each agent's first survey](test-suite.md#many-runs-starting-at-once).
- **That a survey's result could be cached for an agent's lifetime.** One pause probe misfired, probably on an exiting process. That machine then refused every run, so it was always free for the next,
  and 24 runs of 60 failed. An agent now repeats a failed survey.
