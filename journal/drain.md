# Proving that a message is absent

## The problem

At the end of a run the drivers *drain* each queue, and a message that is never delivered counts as lost. The drain assumed two things: that an empty answer from every node means an empty queue, and that a hidden message is back within the
plan's `redelivery`. Three stores that had lost nothing were blamed.

| Store | Why | Blamed in |
| --- | --- | --- |
| NATS 2.12.1, `sync_interval: always` | A pull with `no_wait` is answered from a cached count, which was 0 while 2 to 26 messages remained | 8 of 15 runs |
| The reference store with `--redelivery-timeout=20s` | The plan left `redelivery` at 2 s | Runs with a late client cut |
| Kafka consumer groups | Idle members in other drivers kept their partitions, and an empty poll was taken for an empty queue | 6 of 6 runs |

## Options

| Option | Assessment |
| --- | --- |
| Pulls that wait, in the NATS adapter | Passed 3 of 3, but fixes one adapter and not the cause |
| Longer timeouts | Any number is wrong for some store, and every run pays it |
| Ask the store for its backlog | Not a black box, and NATS's count was the thing that was wrong |
| Have the store deliver a marker and redeliver a canary | **Chosen.** The wait is as long as that store needs |

[The workload reference](../docs/reference/workloads.md#queues) has the steps. The two clean sweeps stay as the last one, so the new drain blames no store that
the old one did not. That costs a second `redelivery`, 2 s by default.

## What one marker and one canary get wrong

- **A marker can be held back too.** If a store keeps its newest 26 messages, one marker frees one of them. So fillers follow it. The last
  fillers are then held back in their turn, and as acknowledged enqueues they would be called lost. A new field in the history could exempt them, but every
  reader of the format would have to know it. `unknown` already means "need not have taken effect", so they were recorded as that. That was a wrong guess: it [hid real losses](bugs/X-105-lost-fillers.md), and the field now exists.
- **A store that did lose messages can skip the canary.** After a power loss, NATS can deliver none of the next messages. Our first version sent 8 fillers a second,
  waited out its 32 s limit for the canaries themselves, and would have called a skip of over about 260 messages invalid. Now fillers double, and any two that are redelivered stand in for the canaries.
- **A delivery can be tied to a connection** that an adapter's program keeps, so the canary never returns. A new `close` request alone would break
  programs that predate it. So the program is also killed, which closes the connections of any program.

## Dequeues that arrive late

A dequeue that timed out long ago can reach the store just before the drain looks, and hide a message. So the drain ends with two clean sweeps, one redelivery timeout apart.
Two late dequeues can still defeat both sweeps, and [the audit](audit.md) saw requests arrive 13 s late: a closed socket goes on retransmitting.

| Option | Assessment |
| --- | --- |
| Excuse one loss for each unknown dequeue | A run with faults has many, so real losses would be hidden |
| One more sweep for each | Sound, but each costs a `redelivery` |
| Reset a socket when its request times out | Most adapters' sockets belong to a library or another program. Late writes are also a good test of a store |
| **Wait until the drivers' sockets have nothing left to send** | Chosen. Each driver has its own network namespace, so its socket table shows this for any adapter |

After a client cut of 7 s, the drivers waited 5.3 and 5.4 s on two seeds, which is twice the time between the sweeps. We never reproduced the false loss itself, so the tests show only that the drain waits.
Requests that the store itself delays, or that a replaced driver's machine sends when it returns, are covered only by the two sweeps.

## The word "lost"

A violation of a list or FIFO queue that was found during the run was classified as if its history ended there, and so was any key of a run cut short by `--fail-fast`:
Kafka's stale fetches were reported as "2 keys lost an acknowledged write". Now the kind is `lost-write` only for a key that had its final read or drain.

## Results

| Plan | Verdicts |
| --- | --- |
| NATS 2.12.1, `sync_interval: always`, nine kinds of fault for 90 s (the plan is not in the repository) | 10 passes in 10 seeds |
| `examples/nats-power-loss.toml` | Lost messages in 5 of 5 seeds |
| `examples/rabbitmq-quorum.toml` | Pass, on one seed |

Kafka was not run again. `crates/run/driver/tests/driver/drain.rs` has a store for each way of being late.
