# Aiming faults at a store's transitions

## The problem

At `8b7b9b7c`, 27% of the tries at unseen bugs of a sharded store were caught within 120 s, and 64% of the nightly plan's crash points never fired. Such bugs lie between two steps of a move that
the store begins by itself. A step lasts 10 to 200 ms, on one of nine nodes, so a fault on a timer seldom meets it.

Scripts could already wait for an event in a node, and time any fault by it. But the fault fell on nodes that were chosen beforehand, a round trip later, and the search never drew such a wait.

## The design

[Passes](passes.md) later replaced the independent waits. The choices:

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| Where is a fault injected? | By the nemesis, while the node is frozen | By the node's init | Every kind keeps its one mechanism and probe, and can fall on other nodes. On a busy machine a cut was mostly in force 2 to 20 ms after the nemesis heard of the event |
| Who ends a freeze? | Init, at any request that needs a running store, or after 500 ms | The nemesis alone | No probe fails because of one, and a successor has nothing to undo |
| What does the journal say before the victim is known? | All nodes | A write between the event and the fault | A successor undoes the fault everywhere, and no step waits for a write |
| How are transitions found? | By how reliably one kind follows another | Cutting a trace at its gaps | A node with several replicas interleaves them, and a hand-over has gaps of 200 ms |
| What does a wait name? | The least tried steps of up to 12 transitions | One step | Nobody knows which comes next. An abort, which only an earlier fault provokes, then costs no waiting |
| What does the journal keep? | The traces of the first 128 batches, and then one in 32 | All, or only counts | A night has tens of thousands of episodes, and counts have no order |

In the first run of 50 s, the learner found the sharded store's hand-over (9 steps), abort (3), move of a replica (6) and checkpoint (12), each in its order.

## Measurements

All are on set `h` of [`bench/blind`](../bench/blind/README.md), with a limit of 120 s. **The author had read that set's bugs, so none of this is a blind result.** `8b7b9b7c` armed and caught none of 5 tries.
With 48 tries, a difference of under about 7 is noise.

| Version | Machine | Tries | Armed | Caught |
| --- | --- | ---: | ---: | ---: |
| Three chains of waits, at any step | 4 shared cores, development build | 8 | 7 | 6 |
| No faults at lines that only follow a fault; a chain for file operations | The same | 8 | 6 | 5 |
| Held links, longer stalls, and the enumerating scheduler for the other episodes | 32 cores, 18 runs at once | 48 | 28 | 22 |
| Two chains of failures, for different transitions | The same, alternately | 48 | 33 | 26 |
| Unread replies, slow disks for several steps and no delays, beside other changes to the nemesis and the drivers | 9 cores, 5 runs at once, development build | 16 | 11 | 11 |

The correct store passed all 16 runs beside those.

Crash points that fired, of those that were armed, in the nightly plan with `kinds = "all"`. It ran at 1,500 op/s on four shared cores, once a row, so the rows differ by little more than noise. The goal was 80%.

| Version | Load | Fired | Of those aimed at one kind of operation |
| --- | ---: | ---: | ---: |
| Aimed at any step that 15% of the earlier tasks had | 60 s | 16 of 33 | 6 of 23 |
| Only at those that 60% had, and a start's operations are no checkpoint | 80 s | 43 of 65 | 14 of 33 |
| A start's crash points wait 300 ms longer | 100 s | 61 of 88 | 19 of 42 |

The others are armed for any operation, and many of them fire at a routine one. Most misses were disarmed within 450 ms, when the rest of the shard served, before their node had begun its task. In the
second row's version, 35 of 42 fired in two runs of the three-node queue, and 5 of the 11 crash-window bugs of sets `r`, `p` and `q` were caught within 60 s, in one try each.
Whether aimed crash points catch more than ones at a random step was not measured.

## Wrong guesses

- **That a delay is a mild fault.** The network's probe is slow under one, and a heal waits for its probe, so cuts of 100 ms beside a delay lasted for seconds. Held replies took its place.
- **That every line is a step.** Lines such as "recovered replica" and "stepping down" took about a third of the faults, and each such fault provoked more of them.
- **That a wait should end soon.** To make it, the frequent checkpoint was added to most waits, and took the faults that the rarer moves needed. An episode has a fixed length, so a long wait costs nothing.
- **That a frozen node has not yet acted on its line.** A cut of the node's inbound links at every step armed the bug of a lost reply in only 7 of 12 tries. Our guess is that the request was out, and the reply in the
  node's buffer, before the cut. So the node is now also kept paused, and its connections are then reset. For the same reason a slow disk lasts for several steps.
  Neither change is shown to help: the lost reply was then armed in none of 2 tries, and the slow commit in 1 of 2.
- **That a line with "abort" in it must be spared,** as a store's last words are. A line that other steps follow is now aimed at.

## Left out

- A connection that opens or closes is not an event. That needs a packet filter or a walk of the host's socket table in every node.
- A line is seen after it is written. Holding the write itself would make a fault at a line as exact as one at a file operation.
