# Simulating the controller and the nemesis

## The problem

Failover was tested only end to end. Each such test takes tens of seconds, tries one interleaving, and can't be replayed.

| Option | Assessment |
| --- | --- |
| turmoil | Not tried. It replaces sockets, so the real agents would have to run, and they need namespaces. Leases and the clock follower have threads of their own |
| A trait for everything that the two roles call | It would replace the agents' client, the epochs and the leader election, which is where failover bugs are |
| Replace the transport under `rpc::Client` and the backend under `Coordinator`, on tokio's paused clock | **Chosen.** What still needs a thread or a stream is behind one `World` trait in each role |

`controller/src/simulation/` runs the real controller, nemesis, leases, embedded store and verdict rules. The agents, nodes, drivers, checkers, recorders and clocks are models.
After a seeded number of messages it kills or freezes a role, cuts off or reboots a machine, stalls the coordination store, breaks an agent or crashes a node.
A run of about 25 simulated seconds and 6,000 messages takes about 0.1 s in a development build.

## One trace for each seed

tokio picks among the ready branches of a `select!` at random, and wakes the receivers of a `watch` channel in a random order. Seeding that needs `--cfg tokio_unstable`
in every build. Instead each `select!` in the two roles is `biased`, and the simulation wakes its tasks through `Notify`, which is first in, first out.
A test runs each of six seeds twice, and compares the logs and a hash of every message's time, ends and name.

## Bugs that it found

| Bug | Runs that showed it |
| --- | ---: |
| After a heal had failed, the next recovery undid an empty list of faults and reported success. A disk fault, a clock setting or resets stayed in force under later episodes. The run was already invalid, but the store could have been blamed for not recovering | 8 of 400 storms |
| A clock fault's probe failed if it fell between the end of another step's hold and the node's restart. Each retry has the same timing, so the run ended invalid | 4 of 400 runs with one failure at a time |

After the two fixes, 4,100 storms broke no invariant, and all of 1,700 runs with one failure at a time passed. After the changes under
[wrong guesses](#wrong-guesses), so did 400 of each.

## Can it fail?

Each rule was broken by hand, one at a time. The count is of the 120 runs in the default seeds of the two main scenarios. Rows marked * were measured after the changes
under [wrong guesses](#wrong-guesses), and the others before them.

| Rule that was broken | Invariant that caught it | Runs |
| --- | --- | ---: |
| The standby acts without the leader key | One leader | 120 |
| The controller's writes are not fenced | One leader | 17 |
| The controller's requests to agents carry no epoch * | One leader | 3 |
| The nemesis's requests to agents carry no epoch * | One leader | 4 |
| A new nemesis does not undo its predecessor's faults | Every fault is healed | 3 |
| A fault is injected before it is journalled | The journal names every fault | 3 |
| A step confirms a fault without probing it | A confirmed fault was in force, and probed | 108 |
| The final reads are skipped | No phase is skipped | 118 |
| The drivers are not stopped before the final reads * | What a pass promises | 64 |
| A crash of the store is not journalled | What a pass promises | 7 |
| A role on a sick machine is replaced while it holds its lease | A lost role is fenced first | 5 |
| A new controller forgets its predecessor's problems | No problem is forgotten | 3 |
| The verdict is not given the problems * | No problem is forgotten | 22 |
| Each of the two bugs above is put back * | Every fault is healed; the run must pass | 1 each |
| Crash loops are not counted | The run ends | 6 of 6 with crashing drivers |
| A `select!` is not biased | One trace for each seed | The test fails |
| The nemesis does not fence its own late requests after an outage * | The journal names every fault | 6 of 6 with a late injection |

## Wrong guesses

- **"The invariants cover what a pass promises."** At first two of the broken rules went unnoticed, because another rule also prevented the pass. Each now has its own invariant.
- **"An outage delays requests, and keeps their order."** Each TCP connection retransmits on its own timer, so an old request can arrive after a new one. The network now does that.
  The last rule in the table needs an injection that arrives after a whole recovery, which 900 storms never produced. So one scenario holds an injection back, cuts its machine off, and delivers it once the episode has ended.
- **"No role is replaced while it holds its lease."** One lost reply makes the controller replace a role that is just starting. That is safe, since the role has been given no
  work and its successor waits for the leader key. The invariant now covers the roles that a controller has called.

## Not covered

Provisioning, operator actions, disk damage, queue drains, a crash loop of controllers, clock error between machines, and the coordination store's own retries, whose pauses are
not seeded. The simulated agent copies the real one's fence and does not share its code. Since every `select!` is biased, only the order that the product uses is tried.

## Timeouts

Nineteen timeouts and limits in six crates depended on one another, and only comments said so. They are now in `coordination::timeouts`, where the compiler checks 15 relations
between them. None of their values changed. The timeouts that depend on the plan are in `nemesis/src/deadlines.rs`.
