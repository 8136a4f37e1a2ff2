# Upgrading from a build before `5347624e`

The changelog had grown to 6,300 words, most of them steps between development builds. It now starts at `5347624e`. A user of an older build takes the steps below too, and [the journal of bugs](bugs/README.md) has the reason for each.

## From `54e36c6a`

That build can't read the run folders of later ones.

Some runs that passed now fail, or are `invalid`:

| What changed | If that affects you |
| --- | --- |
| A program's late `ok` or `failed` is checked in every model and phase, so the final reads may begin up to 10 s later. Only a fault that could have held it explains a call that hangs | Make the client keep to `timeout_ms` |
| An unreadable answer to an `ack`, a Python client's `StopIteration`, and stray bytes from Redis or the reference store rule out a pass | Fix the client or the store |
| `faultline conform` fails a client that makes up an `ok`, hangs, exits or repeats a blind write | Fix the client |
| Under `eventual`, `ttl`, `log` and `watch`, an unknown write takes effect at most once. A run's bank opens at 0 | Fix the store |
| A refused final read does not extend `converges_within`. `redis-sentinel` makes settled reads at each replica | Raise `converges_within` |
| Every node's final reads count for transactions, `weak-reads` and a log's offsets, and every FIFO queue is drained at every node | Set `store.serves = "leader"` if only the leader serves, or raise `tester.final_reads_timeout` |
| `min_success` covers a log's commits and transactions | Lower it, if the store rightly refuses more |
| A fresh cluster and a hunt make up only for too little testing, and never for something suspicious | Read the segment or the run that the result names |
| A check that fails during a freeze of the tester, and not again, makes the run `invalid` | Give a check that has its own timeout a `settle` |
| A request that came due during a stall counts against `objectives.latency`. So does the time after an expected exit's recovery | Fix the stall, or lower `percentile` |
| `objectives.recovery` covers slow readiness, each node of a rolling action, and the restart after a disk fault | If the store needs that restart, allow a quarter of `ready.heal` more |
| An exit that is declared with `after` is expected until 10 s after the store is ready. A wiped node has 10 s in all to stop | Drop `after` if the exit comes later by design |
| A supervisor's SIGKILL or SIGQUIT of its server is reported | Use SIGTERM, or declare the signal in `expected_exits` |
| An operator action explains only a compaction of the revisions before it | Set `auto_compacts` |
| A required step counts only for the files, nodes and order that it names | Correct its `files`, name only nodes that are up, or raise `within` |
| Each declared action is owed to each group that has it. An upgrade renders `files` again, and replaces the image's files under `/var` | Set a group's `exempt = ["action"]` |
| Every restore must be read back, and one must have had values to keep. `max_staleness` counts towards the time that restores excuse | Space scripted restores by well over `max_staleness` |
| `save_disks` saves the whole disk, whatever `keep_disks` is, or the run is `invalid` | Keep a node's files under 4 GiB |
| With `start_from`, every old key is read, and a lost one is a violation. The check `saved-data` is gone, and a `keys.json` with no value to read is refused | Update `known_failures`. Save the disks again, or add `"has_no_values": true` |
| A shared FIFO queue is replaced after an unknown dequeue, so `prepare` names up to twice as many queues | Create every queue that `prepare` names |
| Another tool's file is `invalid` if its writes were never read, and a `history.txt` that ends in a number with no line end is `incomplete`. The watches and ranges of etcd's reports are checked | Add final reads, or the line end |
| A built-in adapter reads on for 3 s after a timeout, and such a reply is checked. More damaged replies rule out a pass through `zookeeper`, `nats-kv`, `kafka` and `rabbitmq` | Let the store accept an eighth more connections than `workers` |
| `faultline conform` also fails a client that changes long values, mixes up keys or their order, or calls a damaged reply `unknown` | Run it again, and fix the client |
| The load keeps more evidence: a watch's keys are read under any plan, a log's offsets are read before a commit could hide their loss, retired groups are read at every replica, and cold `eventual` keys outlive `max_loss` | Fix the store |
| At `read-committed`, an unknown blind write excuses no loss after it has been read | Fix the store |
| Under clock jumps, a log owes each message for its whole `retention`, less the jumps that it met | Give the store's real `retention` |
| The drivers read their keys before a restore, so a loss since the backup is a violation. A script's fault over a backup counts only if it ends `max_staleness` before the restore and every key was read | Move the restore later. Run such a plan again, since its older folders are `invalid` when checked |
| `objectives.latency` counts slow refusals, the stall of one node or shard, and a stall that outlasts the limit on recovery. A `readiness` command that waits counts against `objectives.recovery` | Raise the objective, or lower `percentile` |
| `kinds = "all"` leaves out only a kind that twice had nothing to act on. A step or a named target needs all of its nodes, and a narrow skew | Aim the step at the nodes that can meet it, or use `all_except` |
| A `restart`, `upgrade` or `downgrade` gives a node `ready.heal` to stop, and at least 10 s. One that ends in a kill is unconfirmed | Start the server with `exec`, or raise `ready.heal` |
| Any process's death by SIGABRT, SIGBUS or SIGILL is a crash, with or without root | Declare one that is by design in `expected_exits` |
| A power loss can undo what the store's first start did not sync | Set `store.save_first_start = true` to leave that untested |
| With only `power-loss` and no named model, an unsynced write may be torn. Writes may be reordered across a truncation, and `syncfs` can fail | Fix the store |
| On `ext4`, a `sync` on the host in the 30 s before a power loss leaves that unconfirmed | Use the FUSE disk on such a host |
| Before Linux 7.0, a local run on a machine that has vsock denies `io_uring` and 32-bit sockets | Set `FAULTLINE_ALLOW_UNCONFINED_VSOCK=1` for a store that needs them |
| Saved disks keep the store's changes to `store.files`, its removals from volumes, and unrepaired damage from faults | Render changed lines as the saving plan did, and give the later plan its `tolerates` |
| With `--against`, a hunt needs half of that hunt's episodes, and a folder of a plan with another `name` is refused. `--confirm` counts a run only if each script ran as written | Give `--min-episodes`, or both plans one `name`. Correct the step that it names |
| A saved plan takes no shipped file from the `PATH` unless it was installed there, and a changed `start_from` takes effect | Remove the `./` to run an installed program |
| Every read of a Jepsen bank must fit its transfers, and every final read of a set counts. A set, counter or bank whose writes mostly came after its last read is `invalid` | End the test with reads that are marked as final |
| `check --consistency strict-serializable` is refused for a model that allows stale reads | Leave the flag out |
| `faultline-verify` refuses a pass that has an unconfirmed fault, or lacks a listed kind or a script | Run the plan again |
| The export of a run that was `invalid` or has no result now checks as `invalid` (5), unless it has a violation | Delete `invalid` from the trailer, or the `:faultline/invalid` entry's field, to check the operations alone |
| `--allow-known` no longer excuses a list, set, transaction, scan or poll whose reply has a second kind of anomaly | Read the witness, and list that signature too if it is known |
| A `ttl` run is `invalid` if values expired only during its final reads | Run for several times the `ttl` |
| With `retention = "0s"`, a log whose final polls show a hole, or return what a fetch skipped, is `invalid` | Keep every message and leave out `retention`, to get a witness |
| A bit flip or lost write no longer excuses an exit of a node that never opened the damaged file, also on a saved disk | Fix the crash, or declare it in `store.expected_exits` |
| With BPF, a store that ends itself with SIGKILL or SIGTERM gets a `store-failure`, not `invalid` | Declare it in `store.expected_exits` if it is by design |
| An adapter's `action` request has `store.ready.heal` as its `timeout_ms`, and an earlier attempt's answer still counts | Nothing |
| An agent stops a run on its machine once 97% of the memory that was available at its start is gone, and `/shared` counts against the team's share of the reserve | Use less, or larger machines |
| A run that draws upgrades is `invalid` unless some node reached the last of its builds | Lengthen the run, or script the upgrades |
| A slow request is left out of `objectives.latency` only if the drivers' lags are long enough to explain it, so a run on overloaded cores may be `invalid` where it passed | Give the tester more CPU time |
| The time for which a store holds an adapter's `prepare` counts against `objectives.recovery`. A late recovery starts two more copies of the adapter | Raise the objective if the store needs that time |
| After the last heal, each serving node must show a `watch` group's keys (if the adapter answers reads) and answer an ordinary poll of each `log` partition | If only the leader serves, set `store.serves = "leader"` |
| In a plan with power losses, a failed sync's pages outlast the store's restart, so a store that trusts them can now get a violation or a store failure | Rewrite the log's tail at a start, or leave `disk-error` out of that plan |
| A helper's abort counts while an operator's command runs | Declare an intended abort in `store.expected_exits` |
| On a kernel that can't destroy closed sockets, a server that can't bind after a power loss makes the run `invalid`, and is no store failure | Use a newer kernel, or bind with `SO_REUSEADDR` |
| `--initial` works for `rw-register` files. A file that is a violation from `nil` and legal or `unknown` from 0 gets exit 2 | Add `--initial 0` or `--initial nil` |
| `writes.lost` counts for transactions and locks, and a lock's resource that is still missing at its final read is a `lost-write`, not a `stale-read` | Update a known failure whose signature is `lock/stale-read` |

Other changes:

| What changed | If that affects you |
| --- | --- |
| A crash's message is looked for in up to 32 MiB of its log. If it may be missing, the signature ends in `/unread`, and is never known | Update `known_failures`, or raise `store.limits.log` |
| `--fail-fast` does not stop at a known failure, and a known violation does not make the host's losses count | Remove the entry to stop at it |
| A hunt replays each lead, for up to 5 minutes after `--for`. A restore of the fleet's etcd ends a hunt | Allow for that in a CI job's timeout |
| A corpus replays a failure only under the limits of its own draw | Delete the corpus of a plan whose faults depend on a drawn variable |
| Retention spares runs that died, or that have a lead or a suspicion | `faultline fleet delete` those that you don't need |
| With the `etcd` adapter, a `ttl` that etcd would round up is refused. So is a model's setting that its adapter lacks | Use what the error names |
| The libraries close a session's client after any error, except under `lock`, `log`, `watch` and `weak-reads` | Copy the library again |
| After a clock that ran fast, the store's limits begin later, by the most that the clock's slew can cost | Allow the load more time |
| `keep_payloads` works for group models | Expect larger records |
| A key gets a `store-failure` only if other requests rule out chance. A host that is short of CPU time, or an adapter whose answers all come late, withdraws a missed limit | If a dead key is `invalid`, raise `ready.heal` |
| A FIFO delivery is acknowledged at once, and is `unknown` if that fails. An unknown write may land during the settled reads | Allow for one more settling time |
| `choose({ old, nil })` has two options | Remove a `nil` that was meant as no option |
| An asserted expression with numbers or operators is part of a crash's signature. A lost key of saved disks is `register/lost-write` | Update `known_failures` |
| `tune.kill.targets` also limits drawn crash points, and `tune.power-loss.targets` all the power cuts of one drawn episode | Set `tune.crash-point.targets` to crash more nodes |
| `repair` also runs for damage that a store finds after it is ready. That exit is no crash within 10 s, and `invalid` later. So is a loss after a repetition of `repair` failed | Make `repair` safe to repeat |
| `save_disks` stops the nodes with SIGTERM, unless the plan may kill them all | Nothing |
| An upgrade keeps a data directory that its image had seeded under `/var`. If it replaces a file that may be data, a later failure or violation is `invalid`. Saved disks refuse an image that differs there | Add that directory to `store.volumes` |
| The NATS adapters refuse a plan with over 5 serving nodes. RabbitMQ's queues have a replica on every node | Use fewer nodes |
| A hunt keeps every run with a new failure or a suspicion, and ends at 1,000 of those. Hunts of one `--build` add up their failures | List a common bug in `known_failures` |
| A fetch that fails moves a passing `result.json` to `superseded/`. Machines prune a run only after its archive has been hashed | Fetch again. Allow for one more read of each run |
| A run gets only machines whose certificates, and etcd's, outlast its load by two hours | Renew them |
| A witness of `set`, `eventual` or `ttl` now holds the writes of the values that it saw, so a set's can be long | Nothing |
| `writes.unobserved` is now counted for locks, blind transactions, scans, `eventual` and `ttl` | Nothing |
| A folder whose `facts.json` or `series.json` has a number that no run can have gets exit 2 | Use another copy of the run |
| In a Kafka file, an `:assign` keeps the positions of the keys that stay, and any operation of several steps makes the file at best `unknown` | Mark a rewind with `:seek-to-beginning? true` |
| A stale count in a counter's `history.txt` or `jepsen.log` is `unknown` if the last read is right | Check `history.edn`, or add `--consistency strict-serializable` |
| A saved key that returns an earlier payload has the signature `lost-write`, and one that comes back after a later value `stale-read`, not `corrupt-value` | Update `known_failures` |
| The Python and Go libraries keep a client whose `read` or `read-list` is promptly `Failed`, and reserve two idle clients of each node for reads | Read the whole refusal and end any transaction before raising `Failed` from a read, or raise `Unknown`; allow two more connections for each node and driver |
| `store.expected_exits` has a field `helper` | Add `helper = true` to an entry that is meant only for helper processes |
| Check commands also run as the load begins if no fault is due within 2 s, and again if a node exits while they fail | Nothing |
| An own model's reply is recorded to a depth of 100, and deeper `args` in a history are refused | Flatten them |
| A built-in adapter may hold up to twice as many connections, for 3 s, to a node that answers only some requests | Nothing |
| A restart, upgrade, downgrade, restore or change of members waits until the store is ready after an earlier step's restart, unless the plan's own script has it under another fault | Use `kill` to stop a node while another is catching up |
| `objectives.recovery` does not time a recovery in whose limit the store crashed | Nothing |
| As root, a node whose disk is a directory reports ENOSPC as a full disk of its host. Every system call on the machine then passes a tracepoint (about 20 ns outside the node and 90 ns inside, roughly measured) | Nothing |
| Newly issued team and operator certificates are not marked for client authentication, so etcd refuses them whatever its flags. Earlier builds refuse them too | Upgrade agents and users before issuing any; keep etcd's two `allowed` flags until the earlier certificates have expired |
| A run's network takes only frames that carry the run's secret | Every machine of a fleet needs nftables for bridges, as partitions already did |
| If a run's two keepers share an archive directory, they keep a second copy in `.spare`, also of runs archived earlier | Allow twice the space, as for two directories |
| The guide names the bucket's five permissions and a lifecycle rule | Grant `s3:DeleteObject` and `s3:AbortMultipartUpload` |
| `tester.save_disks` judges the nodes' exits at its SIGTERM as a rolling restart does, and saves no disks if a node crashes or still runs after `ready.heal`, or 10 s if that is longer | Declare an error status at SIGTERM in `store.expected_exits` with `after = ["action"]`; start the server with `exec` |
| An action inside a node waits until no node has a restore or repair to finish | Nothing |
| A shrunk plan keeps `tune.kill.targets`, and a corpus replays no crash point in a plan that has them | Shrink such failures again |
| `fleet up` keeps its etcd through a restart, and refuses another `--etcd` for the same folder | Remove `FOLDER/etcd` to start afresh |
| `faultline conform` also fails a client whose `prepare` resets the store, whose `cas` or acquire ignores its condition, that acknowledges inside `dequeue`, or that gives a `ttl` in the wrong unit | Run it again, and fix the client |
| The Python library takes a returned `False` for an unknown outcome, or for a no from `ready` or `probe`. Both libraries hold an unacknowledged delivery for `redelivery`, not 30 s | Copy the library again |
| When the load is paused, a new process of an adapter's program replaces the old one, with its connections | Nothing |
| An adapter program's first `prepare` names the drivers' extra registers too, which may be thousands. Later ones name the plan's own `keys` | Set `vary = false` for only the plan's keys |
| If a driver was replaced, each node resets its clients' connections before an at-least-once drain | Nothing. Without `CONFIG_INET_DIAG_DESTROY`, a missing message then fails the drain and is not called lost |
| With little contention, one `cas` in 16 has a false condition on purpose | Nothing |
| A System V segment of any size, except PostgreSQL's lock, makes a restart of the node's agent a lost disk | Allow a damaged disk in `store.tolerates` |
| A `lock` load uses 30% of its tokens once more right after their release | A store that accepts one gets `stale-token`; fix its release |
| The last final reads of `transaction` also read each group as a range, and a failed commit of several keys is retried with several keys | A store that loses or refuses those no longer passes; give `ranges = false` if it promises no ranges |
| A Jepsen file in which a client's `:index` falls is refused with exit 2 | Sort its entries by `:index`, and give each run a file of its own |
| `faultline compare` shows each field in which the two plans differ | Nothing |

## From a build before `54e36c6a`

Run folders, archives and history files of earlier builds [still open](../docs/stability.md). `faultline check` judges an old folder by today's rules, so it may refuse a pass that the folder's build gave. It does so for every pass with record version 1 or 2, whose run did not ask the nodes for their last crashes.

| If you | Then |
| --- | --- |
| Run a fleet | Let its runs end, and `faultline fleet fetch` any that died without a result, since a new build does not read an unfinished run from etcd. Then [upgrade](../docs/guides/operating.md#upgrading) all of its agents and users. Earlier builds had holes that let one team reach another's run or the host, and [the journal](bugs/README.md#security) names each |
| Give a run a time limit in CI | Allow for `tester.max_extension`, which is 30 minutes, or lower it. `run --fleet` waits up to 15 minutes for etcd |
| Expect `incomplete` from a run that loses both controllers | Expect `invalid`, with its keys decided, if its command is still attached |
| Start an adapter from a shell script | Use `exec`, so that a kill by the host is seen as one |
| Read a hunt's `junit.xml` | Expect one suite for the whole hunt |
| Hunt with very few faults | Set `--min-episodes`. A pass needs about one for each minute of `--for` |
| Hunt on a fleet | Have two free machines, and at most 25 nodes in the plan |
| Check an earlier run that had restores | Expect `invalid`, unless every key of one backup was read after its restore |
| Count the `faults` of `result.json` | It now lists those of interrupted episodes too, and marks the `skipped` ones |
| Have an operator action named `restore` | Rename it |
| Check another tool's file | Expect `invalid` if none of its writes took effect, exit 2 for a log of several runs, and `incomplete` for an etcd report with an empty `operations.json`. Kafka's aborted polls and seeks, and etcd's compactions and timed-out writes, can now show violations. Check such a file again before you verify its folder |
| Use `kinds = "all"` | It now has `link-hold`, `half-open` and `cpu-starvation`, each unless the plan leaves out a milder kind like it |
| Repeat a failure by its seed | Use that run's `schedule.toml`, since a seed draws other faults than before |
| Rely on a pause between episodes | Set `faults.quiet`. By default the next begins as soon as the whole store has served |
| Run for two minutes or more, and want no node kept away for long | Set `faults.absence = "0s"` |
| Test an at-least-once queue through your own adapter | Create every queue that `prepare` names, or set `workload.audit_queues = 0` |
| Compare `cost.tester_cpu_s` between builds | It now includes adapter programs |
| Name a kind of fault that a group can't meet, such as a disk fault beside a sidecar with no files | List the kind in that group's `exempt`. Groups that serve no client owe every kind too |
| Have a store one of whose processes ends with `SIGSEGV` or `SIGFPE` by design | Declare that signal in `store.expected_exits`. It is now a crash in any process of a node |
| Run without root or BPF | Expect `invalid`, and not `store-failure`, for a store that exits with 0 by itself, since the host may have stopped it |
| Inject power losses | Use a kernel with nftables' `inet` family and `CONFIG_INET_DIAG`, which `faultline doctor` checks. A power loss now sends nothing, so peers meet half-open connections |
| Run watches, transactions or logs for long | Leave more disk space. A run asks for 120, 160 and 300 bytes an operation for them |
| Rely on a `store-failure` for a limit that is missed while a driver or the nemesis is being replaced | Expect `invalid`, unless the store stays down for one more whole limit |
| Check Jepsen's files with fields of your own on `:invoke` or `:ok` | Name each with `--ignore-field`, if it does not change the operation's meaning |
| Check a file that is legal only as an unordered queue, or only for registers that begin as 0 | Say which you mean, with `--model` or `--initial`. Without a flag the exit code is 2 |
| Match a pass by its `headline` | Use `verdict`. The headline gives the rate that was tested, if that was over 10% short |
| Use the `watch` model with your own adapter or store | Answer `watch-read`, or `NAMES` in the reference store's protocol. Or set `compact = false`, and turn the store's own compaction off |
| Move an adapter to the current Python or Go library | [Name the store's own errors](../docs/reference/adapters.md#in-python-go-or-java). In Go, wrap a connection's `io.EOF` in `Unknown`. In Python, check an HTTP status before you parse JSON |
| Have a `restart` action, and a store that answers SIGTERM with a status other than 0 | Declare that status in `store.expected_exits` |
| List a crash in `known_failures` | Take its signature from a new run, since that covers each fatal message of the crash's last 2 s |
| Keep an export in Jepsen's format that does not end with a count of its entries | Export the run again, or it checks as `incomplete` |
| Reuse the `--out` folder of `check` or `fleet up`, and it has no `.faultline` file | Delete it, or name another |
