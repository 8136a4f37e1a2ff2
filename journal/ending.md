# The pace of the final reads and the drain

## The problem

After 90 minutes of the nightly plans on 25 one-core machines, the final reads took 827 s and the FIFO drain 736 s ([X-815](bugs/X-815-final-reads-wait-for-the-slowest.md)). One store machine had lost half of its CPU time, and the drivers were idle for half of the phase. By reading:

- A driver read one shard after another, so at a slow node's shard all of its workers waited there.
- Each page of keys waited for every driver.
- A node that had been silent for 50 ms got only the load's probes.
- A drain kept at most 8 dequeues of empty queues in flight at a node, and most of a night's queues are empty.

## The design

| Change | Where |
| --- | --- |
| A driver takes its next batch of up to 50,000 keys as soon as it has finished one. The checkers list one page ahead | `controller/src/read_batches.rs` |
| The node that owes the most answers gets the next workers, in bursts of one shard, and at most half of them while others have work | `driver/src/reads/final_reads.rs` |
| Each node's window follows its delay | `driver/src/reads/window.rs` |
| Answers of "empty" open a drain's window to 60 with the default limit | `driver/src/queues/drain/windows.rs` |

Bursts are there because [spreading the reads over more shards was slower](full-fleet.md#the-final-reads). A driver still has no more requests in flight than workers, since those are what a plan allows the store to be sent at once.

### Timeouts

A request gets a thirtieth of `final_reads_timeout`, as before. That grows to a quarter: in proportion if its node may hold over 8 requests, and to twice the time of the node's slowest answer or latest timeouts.
So a wider window asks no more of a store than [a window of 8](bugs/Y-506-fillers-held-back-by-a-partition.md) did.

| Option | Assessment |
| --- | --- |
| Always a quarter | Not built. Four ignored requests in a row would end a drain, where it took 30 |
| Growing, for adapter programs too | Not built. The Python and Java libraries keep a client's first timeout, so a hang would look like the adapter's |
| **Growing, for built-in adapters, except while the drivers probe** | Chosen. A hang's verdict needs many tries |

A driver that sent nothing for the load's timeout counted as stalled, which began its waits again. So a final read that hung for 1 s at a time, with a plan's timeout of 150 ms, never made one long wait. A driver that waits for a final request no longer counts as stalled.

## Measurements

`bench/slow-ending` ran debug builds on 4 cores of a busy machine, with 15 nodes, six drivers, 2,000 workers, 3 s of load and no faults. Registers were drawn uniformly, and the FIFO plan had 10,000 `keys`. One node got the CPU time of the first column once the load had ended. Each figure is one run.

| The slow node's CPU time | Phase | Before, keys a second | After |
| --- | --- | ---: | ---: |
| 2 ms in 100 | Final reads | 1,536; 1,823 | 2,000; 1,694 |
| 2 ms in 100 | FIFO drain | 143 | 144 |

There is no gain at 2 ms in 100, where the node's own CPU time seems to be the limit.

**A wrong guess:** that a slow node only needs a deep pipeline. The first version had no limit until a read timed out. At 2 ms in 100, two of its three runs were `invalid`, where the old code passed. In the one that we traced, the node had fallen behind its peers and refused every read, and 500 retries a second kept it there for 30 s. Hence the window by delay, which a refusal halves too.

**A wrong method.** A store that the host stops with `SIGSTOP` is resumed, so our first trials had no slow node.

## What is left

- No run at full size has been made with these changes, so the goal of 300 s for 5 million keys is not shown. At 2,000 workers it needs a mean of under 40 ms for a read.
- A queue that is kept to the end has about 4,000 messages, which one node delivers one at a time. That is 120 s at 30 ms each, and more at a slow node.
- The pages of an at-least-once drain still wait for every driver, and each step for every node.
- A log's topic is read by one worker. With 20 topics, 15 s of load took 4.8 s to read back, on cores that the load had saturated at about the same rate. So that run could not show what reading the partitions side by side would gain.
