# An incident that may have harmed the store

## The problem

A night was `invalid` if its host killed a store's process, a node's init or a disk's daemon, or if a store's machine rebooted or stayed away. That
held even in a run with 12 kills of its own. Waiting can't cure these, as it cures [a frozen tester](incidents.md). After a kill that the plan does not
tolerate, a correct store may lose data, so nothing that the cluster does later can be held against it. The rest of the night needs another cluster.

## Where the next cluster's history goes

Only the last option was built. The others were ruled out by reading the code that they would change.

| Option | Assessment |
| --- | --- |
| Recreate the node on a spare, in the same cluster | Only for stores that tolerate a lost disk. The old node may still run, and two nodes with one name break any store |
| One record, with an offset on the new cluster's keys | The verifier, the export and the archive would not change. But a key's number means something: audit queues lie above `workload.keys`, a lock's number names its driver, and a list's grows with time. `healed`, `drained`, the recovery windows, the fault budget and every excuse that lasts "until the end" would each need a segment too, as would every rule that is written later |
| A new run, with its own id and claim | Sound, but whoever sets it up must outlive the old claim. That takes the user's command, which may be gone, or twice the machines. `attach`, `cancel`, `fetch` and `delete` would have to follow a chain |
| A whole run within the same id and claim | **Chosen.** No model, key or rule ever sees two clusters. The cost is one loop in each of `check`, `export`, `report` and the verifier, and one function that adds results |

All 17 example plans, which cover every model, passed through a killed init at the first try. The only code for one model leaves a lost replica out of a log's list of replicas.

The controllers and the clocks live on, so the segments share a timeline, and role numbers go on counting, so no value is written twice. The private network
gets a new VXLAN id, from the revision of the segment's key. That is the fence that [moving a node](outages.md#the-node) lacked: a node or a frozen client
on a machine that was only cut off can't reach the new cluster.

## What a harmed segment owes

It is judged as if its load had ended when the harm began, but its exits and replies count whenever they came, and the survivors must make its final reads.
The last segment owes every fault of the plan by itself, so coverage is never added up across clusters.

The first version turned every shortfall of a harmed segment into "its time does not count", since running that time again seemed as good as a rerun. A
review showed that this let any later kill launder a recovery limit that had run out hours before. Now only too little load is made up for. The audit then
found that latency objectives were skipped, because they were judged only in a run with no reason to be invalid, and a harmed segment always has one.

A node that never comes back is like a long kill for a register or a list, which must refuse a read that needs it. A queue, a set or an eventually
consistent store may rightly answer without what that node held. So for those models the loss withdraws later violations.

## Who killed it

Only a kill that is seen to come from outside is an incident. For a store, BPF shows the sender. An init or a daemon must have died of SIGKILL or SIGTERM, which
no store can send it. The commonest real sender is an OOM killer, and then the store's own leak may be the cause. We first relied on the host's health, whose
threshold is 16 MiB, but earlyoom fires at 10%. So init now notes whether its store held over half of its limit, or over 2% of a machine with under 15% left.
The kernel's OOM killer also looks like an outside sender, since it runs in whichever task asked for memory.

## What went wrong

- A lost machine is also a "network failure" of its host, which was listed as the cause of the segment's one reason, and so outlived it.
- An at-least-once queue took 127 s to replace, where other models took 3 to 8 s. Its drain waited for unacknowledged bytes to reach the lost node.
- In the simulation, a second machine that was cut off during the survivors' final reads lost the night. The reads now wait for any outage, as the load does.

## The simulation

A simulated night costs about 100 CPU seconds, spread evenly over the real controller's and nemesis's polls: no function has over 6%. So a thousand take an hour of 32 cores.
A night of ten minutes with the same number of incidents costs 36 times less, and is harsher, since its incidents overlap 36 times as often.

## What is left

- The next segment's search begins again, with the same seed.
- The last segment's report has charts only of its own time.
- An earlier segment's folder was on one machine until the standby had copied it ([W-36](bugs/W-36-segment-on-one-machine.md)).

## A fault that outlasted its segment

In the simulation's storm, a machine refused a heal while another rebooted. The nemesis gave up on the cluster without asking again, so the survivors' final reads
ran under a delay. The first fix sent the heal once more, for 5 s, and ignored the answer. So an agent that still refused then kept its fault.

The ordinary probes fail on a missing node, which is why none was made. The nemesis now tells its cluster to leave the lost nodes out, and repeats the fence, the heal and the probes until they
confirm it, for as long as it waits for an outage. Otherwise the run is `invalid`.

## A false start

A kill while a cluster started made the run `invalid`.

| Option | Assessment |
| --- | --- |
| Restart the node | No plan says that a store survives a kill while it founds its cluster, and a half-made disk would be held against it |
| End a segment with no load | Every reader of segments would need a case for one with no record, no start and no keys |
| Drop the attempt, and set the same segment up again | **Chosen.** No operation has been issued, so nothing is lost. The replacement's code does the work, at most 3 times in a row. An exit of the store's own still ends the run |

The first version left the nodes' saved exits in place, so each fresh node reported the old kill as its own, until the attempts ran out. Its test failed 6 runs of 8 under load.

## Two replicas of three

A run of the nightly plan on one machine was `invalid` after its host had killed an init and a disk's daemon of one shard. A local run keeps no disk beyond its node, so both disks were lost, and the third replica
rightly refused the final reads.

| Option | Assessment |
| --- | --- |
| Discount that segment's time, and go on | A pass would then have keys that nobody read after their last fault. That breaks the promise that every key is checked |
| Keep disks in local runs too, as a fleet does | Would save this night. But every FUSE disk would log its metadata, and a `kill -9` of the command would leave its images behind: 60 GiB for that plan. Not built or measured |
| Stay `invalid`, and name the lost nodes | **Chosen.** On a fleet these two kills lose no disk |
