# Tests that pass on a loaded machine

## The problem

`make test` must pass every time, on 2 cores as well as on 32. Its end-to-end tests start whole runs, which depend on real timeouts. The easy response to an intermittent failure is to lighten the load
or to rerun the test. We treated each as a bug until shown otherwise, and most were. The figures are from development builds on a heavily loaded machine.

Ten passes in a row are weak evidence: two builds passed ten times with bugs that showed later.

## Bugs that load exposed

| Symptom | Cause | Fix |
| --- | --- | --- |
| Eleven tests failed at once, before their load began | The kernel has one lock for the networks of all namespaces, so creating a driver's namespace took seconds. The controller replaced each process after 5 s, which created more namespaces | Processes start in parallel. A launch fails only if its agent is silent or 30 s have passed |
| A partition that was planned for 0.4 s lasted up to 6.7 s, and scripts missed 5 bugs of 109 | We guessed slow nftables commits. Kernel stacks showed the probe listing links, under the same lock | The probe reads `/proc/net/dev`. The scripts then missed 0 of 109 |
| A node's disk was reported to be in use | A forked child that had not yet called `exec` kept the file's lock | The agent unlocks the file explicitly |
| A restarted agent exited, saying that another had its name | It waited 40 s for its old lease, but leases don't age while etcd is slow. On a saturated disk that one lasted 70 s | It takes a second lease that it never renews, and gives up only if the old lease outlasts that one |
| etcd never listened | Its ports were free between being chosen and being bound | The ports stay reserved by bound sockets |
| A run was invalid because the tester stalled through a fault, or between two | | [The fault is retried](counting-faults.md#a-fault-that-no-request-overlapped), and [the recovery window is extended](recovery-windows.md) |

## Many runs starting at once

With 72 tests at once, 44 failed because their agents took over 60 s to answer. Our first response was to run fewer at once, which fixed nothing. Kernel stacks then showed up to 493 threads
waiting for the network lock. Most of that work was each agent's survey of its machine's abilities, which used six sandboxes and 13 namespaces where a run needs about two.

| Option | Assessment |
| --- | --- |
| Wait for as long as the agent is alive | The queue remains, and delays the faults of runs that have begun |
| Share one survey among a machine's agents | They may differ in user and confinement, and a cached answer can go stale |
| Try only what the plan needs | Saves little for a plan with every fault |
| **Try everything in one sandbox, and each ability alone only if that fails** | Chosen |

| `seq 200 \| xargs -P 200 -I{} faultline doctor`, as root | One alone | 200 at once |
| --- | ---: | ---: |
| Six sandboxes | 0.10 s | 47.8 s |
| One sandbox | 0.13 s | 3.6 s |

The suite then went back to its full concurrency. Without root the single sandbox always fails at its tunnel, so nothing is saved.

## Tests that were wrong

- **Killing a driver with requests in flight** waited for requests to lie *unread* at stopped nodes. But a leader whose followers have stopped reads requests and never answers. The test now counts *unanswered* requests.
- **Wiping every recorder** did so in turn, and the controller sometimes fetched the record in between. All are now frozen first.
- **Three tests needed short operations,** and a shared disk made a start wait 43 to 140 ms to be recorded. That hid a clock error of 50 ms, and staleness of 1.5 ms. The passes were correct. Those tests keep
  their files in `/dev/shm`, with the same plans and assertions. A version that reran after a slow run was rejected, because it forgave misses.
- **A test added a second network path in three commands,** and raced them against the probe. The nodes now start their stores only once the routes exist.

## What CPU starvation still causes

We saw these at load averages over 130. None was a false pass or a false violation.

| Seen | Cause |
| --- | --- |
| The load ended before a test's last machine loss | etcd took over 0.8 s to answer, which delays the expiry of leases |
| Uncorrected clocks produced no violation, where a test expects one | Operations took 180 ms, which hides an error of 50 ms |
| A cut of the drivers covered too little of the load | The test made it 8 s late |
| Five tests that lose or cut off a driver, and one that finds a violation, got the reason "the tester left 57 to 85% of the offered load unsent". That took 15 runs and a build on 3 cores | The reason was true: the record had only 24 to 48% of the offered operations, although each load had been extended. Those tests spend much of the allowance on the loss itself. Three at once passed beside 18 busy loops |
| A run never began | Its agent was silent for 5 s, and both clocks were replaced at once |
| The reference store's `term_not_persisted` stayed hidden, on a saturated disk | Its schedule gives an election 1.2 s |
