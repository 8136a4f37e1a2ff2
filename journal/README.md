# Design decisions

Each entry records one decision: the problem, the options, the measurements, the choice and the wrong guesses. An entry describes the code at the time of the decision.
[The book](../docs/README.md) says what is true now, and [the benchmarks](../docs/results/benchmarks.md) have the current figures.

To understand why a verdict can be trusted, start with [the checker](checker.md), [the verifier](verifier.md), [clock bounds](clock-bounds.md) and [record replication](record-replication.md).
To understand how bugs are found, start with [the fault search](search.md).
[The bugs](bugs/README.md) that were found in Faultline itself have a file each.

## Checking a history

| Problem | Decision |
| --- | --- |
| [Hundreds of unknown writes on one key](checker.md) | Bind each read to its write and sort; use a beam search only for what is left |
| [Trusting the checker](verifier.md) | Don't: a separate, simple verifier confirms every order and witness |
| [Minimal witnesses where the search is bounded](minimal-witnesses.md) | The verifier cuts each witness down before it is reported, and repeats that test afterwards |
| [Checking during the run, in flat memory](checking-live.md) | The streaming check only certifies, and suspect keys are rechecked from the record |
| [A checker's memory that grew all night](flat-memory.md) | A budget, and one temporary B-tree for what is idle |
| [When the live check searches a key](hot-keys.md) | When its window has doubled, or all that was open has ended |
| [A bad store's verdict, in bounded memory](bounded-by-bytes.md) | List the earliest 32 MiB of witnesses and one of each kind, and count the rest |
| [History files that are larger than memory](reading-histories.md) | Hash operations into buckets that spill to disk |
| [Adding a model without touching 43 files](group-models.md) | Define each operation once, and check short-lived key groups whole |
| [A team's own model](own-models.md) | One Lua file, and witnesses that hold whatever the omitted operations did |
| [Sets, counters, banks and other common promises](common-promises.md) | Seven models that share their workload and their search for a witness |
| [A team's own invariants](check-commands.md) | A command after each recovery, judged from events |
| [Weaker transactions](blind-writes-and-read-committed.md) | Blind writes, read committed, and shapes that vary by group |
| [Logs](logs.md) | Short-lived topics; committed offsets are not a register |
| [Transactions](transactions.md) | One dependency graph for four isolation levels |
| [Watches](watches.md) | Every event identifies its update, so nothing is searched |
| [Locks](locks.md) | Check only what the store controls |
| [Revisions and weak reads](revisions-and-weak-reads.md) | Rules about pairs of operations, and conditional writes that reveal their order |
| [What etcd's replies say beyond each key](etcd-replay.md) | Replay the report revision by revision |

## Time and the record

| Problem | Decision |
| --- | --- |
| [Clocks that disagree](clock-bounds.md) | Bound each reading by the two neighbouring exchanges with a reference clock |
| [Staleness that is shorter than the skew](home-keys.md) | Time half of the keys by a single driver's clock |
| [Losing a recorder](record-replication.md) | Two copies and fencing, with no consensus |
| [The record's size](record-format.md) | Store nothing that the reader can derive |
| [Logs and transactions at 160 bytes an operation](packing-groups.md) | Predict each integer from the chunk so far, and range-code it |

## Load

| Problem | Decision |
| --- | --- |
| [An unresponsive node holds every worker](driving-load.md) | Send it a steady trickle of requests |
| [A lost write is overwritten before it is read](reads-after-faults.md) | Write-once keys, and targeted reads after each fault |
| [Unknown dequeues excuse every lost message](audit-queues.md) | Short queues with one operation in flight |
| [Proving that a message is absent](drain.md) | Canary and marker messages, in place of a timeout |
| [Damage that a later write or fault would hide](settled-reads.md) | Sample every replica during the load, and let the store settle only on suspicion |
| [A night of queues](flat-queues.md) | Match messages as they are read, bound the number of queues, and still drain every one at the end |
| [Proving a lost message during the load](early-drains.md) | Hold the faults, suspend the load, and make the ordinary drain |
| [Writes that nobody reads](unread-writes.md) | A write waits for a read of the value that it replaces |
| [Showing that every operation, node and shard was tested](coverage.md) | Success rates over the run, and liveness in each recovery window |
| [A class of request that never works](obligations.md) | A plan yields a list of what must succeed after each heal, and drivers ask for what is missing |

## Choosing faults

| Problem | Decision |
| --- | --- |
| [Bugs that need a sequence of faults](search.md) | General patterns that are timed by the store; feedback was tried and removed |
| [Few useful sequences in a minute](enumeration.md) | Quorum rotations whose choices are enumerated, and in which the harmed node leads next |
| [Scenarios that a minute never completed](exposures.md) | Count each class of trigger and exposure in runs of correct stores, and add what is missing |
| [What runs pass on](corpus.md) | Counts of combinations, events and shrunk failures, folded into one file |
| [Bugs between two steps of a move](transitions.md) | Learn the store's transitions from its events, and freeze a node at a step until the fault is in force |
| [Spending a store's moves](passes.md) | One pass of faults for each move, on all leaders at once, with nothing that hides an earlier hit |
| [Published bugs that plans with no script missed](published-bugs.md) | Match each by the faults around its witness, and keep to the shares in short runs |
| [Figures of earlier designs](earlier-figures.md) | The benchmarks keep only the present design's figures, and the older ones are here |
| [Reducing a failure that shows only sometimes](shrinking.md) | Probabilistic delta debugging |
| [Every planned fault must occur](fault-schedule.md) | Shuffled rounds, and one script type for drawn, written and replayed faults |
| [Which faults count](counting-faults.md) | Those that a request overlapped, with up to three retries |
| [Two faults on one node](overlapping-faults.md) | Faults conflict only if they use the same resource |
| [A tester stall between faults](recovery-windows.md) | Extend the recovery window until the store has served |
| [A witness that omits its cause](causes.md) | Rank faults by the requests that they touched, as guesses for `shrink` |
| [Shrinking in simulation, and confirming a fix](simulated-shrinking.md) | Variations of one seed |
| [From a failure to its function](planted-bugs.md) | A trial with five planted bugs, and what its reader missed |
| [Which faults mattered](experiments.md) | Compare reseeded runs with and without each |
| [Backups, restores and repairs](commands-inside-nodes.md) | Run them in the node, and give the model their times |
| [A load that avoids the nodes that are slow](probes.md) | Probes at a fixed rate, which stay with the node that the load chose first |
| [Running the driver on a paused clock](driver-seams.md) | Simulate below the clock's follower and the record's writer, and not in their place |
| [Evidence for restores, latency and takeovers](earned-restores.md) | Make the load produce what a pass needs, and judge it from the record |
| [Membership changes and other operator actions](operator-actions.md) | Treat each as a fault with a probe and a heal |
| [Seeing which of a store's code never ran](code-coverage.md) | Uprobes on the run's own copy, removed from each process by writing its memory |

## Injecting faults

| Problem | Decision |
| --- | --- |
| [Cleaning up after SIGKILL](sandbox.md) | Give nothing a name on the host, so that the kernel frees it |
| [Network faults](network-faults.md) | nftables over netlink, and a probe with no timeout |
| [Holds, half-open connections, starvation and lost writes](new-faults.md) | A queue of frames, the freezer on and off, and a separate tolerance for lost writes |
| [Changing one node's clocks](node-clocks.md) | Redirect the vDSO at each `exec` |
| [A run is mostly spent waiting for timeouts](faster-clocks.md) | Run the nodes' clocks faster, and call what that finds a lead. Removed, since a simulation does better |
| [Faults on a thousand nodes](large-stores.md) | Read the rules back, and probe each named node with one node of each class |
| [Stores across regions](standing-networks.md) | Links are rules under all faults, and every probe checks them |
| [Power loss on ext4](power-loss.md) | Prove that the disk could have lost data |
| [Torn writes and crash points](fuse-disk.md) | A FUSE disk with an undo log |
| [Container images](container-images.md) | A read-only image, with volumes on the faulted disk |
| [A store that exhausts its host](node-limits.md) | The node's init samples memory and caps the log |

## Verdicts and results

| Problem | Decision |
| --- | --- |
| [Blame that was judged live, in four kinds of process](events-in-the-record.md) | Typed events in streams of their own, and one migration for old folders |
| [A killed run whose record could not be judged](judging-a-prefix.md) | The controller repeats its facts as events, and marks each prefix that they cover |
| [Recovery that was judged live](availability.md) | One function of the record, with three answers |
| [Whether the new judges keep the old verdicts](one-judge.md) | Measured on the false alarms, the blind bugs and the real stores |
| [How long to wait for a store](pacing.md) | Pause the load and probe at half of the limit, and conclude nothing |
| [The waits between episodes](waits-between-episodes.md) | No default `quiet`, and the load returns at once after a restart or an election |
| [Episodes side by side](side-by-side.md) | Episodes replace each other on free shards for 10 s, and then the whole store must recover |
| [The fixed cost of a run](fixed-cost.md) | Try only the abilities that the plan needs, and hurry the watermark while it is awaited |
| [An exit that was judged three times](attribution.md) | Log what was seen, and join exits to exposure in one function |
| [Exits and hosts, with and without root](exits-and-hosts.md) | Attribute an exit with BPF, or call it inconclusive |
| [One disk model for two engines](disk-model.md) | A crate with no system calls, whose storage cannot fail |
| [Where the sandbox departs from Linux](deviations.md) | Record each deviation, and apply one rule with no timing windows |
| [Attributing a crash to the store](store-failures.md) | Record every exit, and rule out the tester first |
| [Telling a failing host from a failing store](host-health.md) | Monitor each host, and withdraw only the later failures |
| [Adapters that retry silently](adapter-conformance.md) | A relay that drops a reply once the write has landed |
| [A report that stays small](report.md) | Draw witnesses and not histories |
| [Outputs for CI](ci-outputs.md) | Fixed test names; a cancelled run is invalid |
| [Seven files that disagreed on which time is load](account-of-time.md) | One pure function of the record's events, and suspensions that are logged as they begin |
| [A busy host that excused every hang](starved-time.md) | Measure what each machine lost, and run the store's limits more slowly for it |
| [Latency probes that say nothing of the store](latency-sample.md) | Leave a probe out by when it was due, and never by how it fared |
| [Hunts on a busy host](starved-hunts.md) | Tell a starved run by its record, and make up its time within a bound |

## Fleets

| Problem | Decision |
| --- | --- |
| [Losing the controller](controller.md) | A standby, for which taking over is the same as starting |
| [What etcd is trusted with](fleet-etcd.md) | Compare-and-write, but neither its leases nor its permissions |
| [An outage of a store's machine](outages.md) | Keep the node, and never trust a rolled-back disk |
| [A freeze or an outage that costs a night its pass](incidents.md) | Wait for a silent role that can't be spared, stop the timeouts meanwhile, and make up for the time |
| [An incident that may have harmed the store](segments.md) | End the segment, and give the next its own cluster, record and result |
| [Recovery that grew with the night](checkpoints.md) | A checkpoint serves only until the record has been read again; pack the journal |
| [Machines that are alive but faulty](sick-machines.md) | Only a machine's own checks take it out of service |
| [Teams that attack each other](role-isolation.md) | Tester processes run without root, and the agent derives every path |
| [Hunts on a fleet](dense-hunts.md) | Local runs on borrowed machines, any of which can coordinate |
| [A load for each run](drawn-loads.md) | Bursts and idle stretches only add to what a pass needs |
| [Stalling single threads](thread-stalls.md) | A fault of the simulated engine, and stalls of milliseconds beat those that span an election |
| [Idle stretches under a fault](idle-stretches.md) | An event of a script suspends the load, and a failover and a restart follow at once |
| [Actions at a transition's steps](timed-actions.md) | The least tried pair of a step and an action, with the node's disk slowed |
| [A crash in the first start](first-start.md) | Opt-in, and blamed only if a start with no crash succeeds |
| [After a missed recovery](after-a-missed-recovery.md) | One grace period, and then short final reads |
| [A hunt as a gate for CI](gate.md) | Fisher's exact test says when a failure is gone |
| [One page for last night](nights.md) | List runs from the archive, cache their digests in etcd, and call a failure gone only at 95% |

## Performance

| Problem | Decision |
| --- | --- |
| [The tester's CPU](tester-cpu.md) | Fewer commits, and sends grouped by node |
| [A task for each operation](flat-operations.md) | One task polls them all, in few drivers |
| [Workers wait for commits](recording-ahead.md) | Starts can be recorded ahead, which is off by default |
| [A packet for each request](shared-connections.md) | Tagged requests can share a connection |
| [The nodes' CPU](node-cpu.md) | `sock_diag` and less polling. Traps and FUSE's wake-ups remain |
| [The adapter libraries' CPU](adapter-libraries-speed.md) | Keep threads, and add an asyncio form with the same logic |
| [Installing with one command](install.md) | A feature builds every program in one package. The build still takes over an hour of CPU time |
| [Separate machines](real-machines.md) | More drivers and a shorter timeout, after five fixes |
| [Trials of a fleet](fleet-trials.md) | The nightly plan on one-core machines, alone and 24 at once |
| [Holding the rate under faults](holding-the-rate.md) | An operation takes its worker once its start is durable, and probes and rereads have shares of the rate |
| [A fleet full of nightly runs](full-fleet.md) | The three nightly plans on 487 machines, while machines fail |
| [Where the nightly plans' time goes](where-the-time-goes.md) | No long tail: packets fill the machines, and a result is fetched under two minutes after a load of twenty |
| [Holding the rate with 2,000 workers](two-thousand-workers.md) | No worker waits for the record, and a slow commit is no silence of a node |
| [The pace of the final reads and the drain](ending.md) | Each driver and each node goes at its own pace |
| [Archiving a night while it runs](early-archive.md) | Both controllers stage a copy, and their machines keep the archive |
| [What a night costs the controller and the nemesis](cost-of-a-night.md) | Each step reads only what is new, and whole judgements are rationed |
| [What a fleet's run costs apart from its operations](fixed-cost-of-a-fleet.md) | Watches and announcements in place of polls |
| [A billion operations](high-volume.md) | Larger batches in the store, and a smaller index in the recorder |

## The simulated engine

| Problem | Decision |
| --- | --- |
| [Cheap calls, and guests that can't reach the tester](simulator-processes.md) | One `exec` and then forks that share a heap; the supervisor has only a socket |
| [The same run on every machine](simulator-exactness.md) | Replace instructions when code is mapped, and stop busy waits at a canonical state |
| [Nodes and faults in a simulation](simulated-nodes.md) | A node is part of the supervisor, shares its decisions with the sandbox, and tokio's clock follows the simulation's |
| [The simulator's speed](simulator-speed.md) | Most of the time is switches, signals and cold caches. Quick reads of the clock gain 5 to 14%, and huge pages nothing |
| [The search in simulation](simulated-search.md) | Run at the full rate. Faults that wait for any event lost to the enumeration |
| [A hunt on both engines](both-engines.md) | Simulated runs can fail a hunt and never pass it, and the first that the simulator spoils gives the cores back |
| [One tester on both engines](simulated-runs.md) | The real roles are tasks of one process, whose every random number follows from the seed |
| [Looking inside a replay](looking-inside-a-replay.md) | The simulator pauses where no task can tell, and a probed byte has a shadow |
| [A real run that kept no evidence](evidence-of-real-runs.md) | Copy the disks unfrozen between two batches, and unwind stacks from outside |
| [Store clients as guests](clients-as-guests.md) | A small program serves the built-in adapters, through a protocol that mirrors their traits |
| [Calls that succeeded and did something else](simulator-against-linux.md) | Emulate what can change a verdict, or end the run and name it |

## Testing the tester

| Problem | Decision |
| --- | --- |
| [A control that is correct, and bugs that need one fault each](refstore.md) | A Raft store that detects its own disk damage |
| [Unseen bugs in a sharded store and a queue](blind-stores.md) | Two more blind stores, with half of their bugs unread |
| [Unseen races and timers in a broker](blind-broker.md) | A blind store with threads, whose bugs are patches |
| [Real stores](real-stores.md) | General plans, and short lists of certain failures |
| [Hunts of current releases](hunts-of-releases.md) | An hour for each of six stores, and what that showed of Faultline |
| [A client for Kafka and NATS logs](kafka-client.md) | Implement Kafka's protocol directly |
| [Failures of the tester, and stores that cheat](sabotage.md) | Attack whole runs from outside, with no test hooks |
| [A record that is wrong in ways the tester can't see](audit.md) | Compare it with a packet capture |
| [The audit's own failures](audit-runs.md) | Which of its checks misfired, and why |
| [Failover that is tested only against a real clock](control-plane-simulation.md) | Run the real controller and nemesis in a seeded simulation |
| [Intermittent test failures](test-suite.md) | Treat each as a bug until shown otherwise |
| [How many tests to run at once](test-runner.md) | cargo-nextest, with as many at once as the host has room for, and no retries |

## The code

| Problem | Decision |
| --- | --- |
| [Readers of a result that import the whole system](layers.md) | Put the result types in the lowest layer |
| [Packages that run anywhere](packaging.md) | One static glibc build, tried from the unpacked image |
| [A manual that a newcomer can read](manual.md) | Rewrite it around what a user sees, and generate the fields of a plan |
| [Upgrading from older builds](earlier-upgrades.md) | The changelog starts at `5347624e`, and the steps before it are here |
