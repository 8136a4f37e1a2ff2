# Enumerating short sequences

[A later entry](exposures.md) changed these families and their choices.

## The problem

One run of 60 s caught 46% of unseen bugs in three-node stores, and the goal is 90%. [The search](search.md) drew each episode from one of fourteen patterns, each with many independent draws.
In a run that we read, 12 episodes changed the leader 8 times in 30 s. Many harmed a follower that never led afterwards, so no client could see the harm.

## What published bugs need

The classes are model-labelled, from issues, abstracts and summaries. Nearly every one ends in the same step: the harmed node must lead, with no healthy copy in its quorum.

| Class | Example | Trigger | Exposure | Choices |
| --- | --- | --- | --- | --- |
| A deposed leader answers | etcd 0.4; Consul 54 | Cut or pause the leader, perhaps with its clock behind | A write at its successor | `Absence`, `Clock` |
| A late reply confirms a read | etcd 20418 | Hold the leader's replies across an election | Release them | `Absence=RepliesHeld` |
| A retry is applied twice | jetcd 0.8.2 | Lose replies, or reset connections | None needed | `Absence=RepliesLost`, `Background` |
| An uncommitted tail survives | HashiCorp Raft 695 | Depose a leader under load | It leads again | `State=Deposed` |
| Acknowledged before saved | NATS 7564; ZooKeeper 4646 | Stall a sync, then cut the power | A quorum with the node that lagged | `Crash=AfterStalledSync` |
| A failed sync is retried or ignored | WiredTiger 4045; acid-state 175 | Fail one request, then crash | The same | `Crash=AfterDiskFailure` |
| A restart truncates acknowledged writes | Kafka's KIP-101 | Restart a follower as the leader goes | The same | `Crash=Plain` |
| A damaged node votes | Protocol-aware recovery; Kafka's KIP-966 | Damage one of a bare majority | The same | `Crash=Plain(Wipe)` and others |
| Damage goes unnoticed | NATS 7549 | Flip bits | It leads | `Absence=Damaged` |
| A snapshot meets old state | HashiCorp Raft 697; Camunda 6092 | Be absent across a checkpoint | It leads, perhaps after a restart | `Service=Long`, `Rebuild` |
| A catch-up is cut short | ZooKeeper 4643 and 4785 | Remove a leader just after its election | A quorum without it | `Interlude=None` |
| A crash between two file operations | Redis-Raft 43 | Crash in a checkpoint, an install or a start | A restart, or it leads | Chains of crash points |

## The design

An election takes 0.6 to 0.9 s in the blind stores, so a minute has room for a few dozen exposures at best. A *quorum rotation* spends each election three times: on the leader that leaves, on the follower that must carry the
data, and on the node that catches up. The node that caught up carries next. Each choice takes the value whose pairs and triples are furthest behind their weight.

A checkpoint came only 13 times in a minute of the Raft store. A node that is stopped during one begins it again about 0.13 s later, so one checkpoint now gets up to three disk failures and five crashes.
Those fall on every follower at once, since these stores repair a single replica that can't read its files, which hides the mistake.

## Measurements

One try of each bug of `bench/blind`'s sets `r`, `p` and `q`, with `--duration 60s`, five at a time on five cores of a shared machine that others kept busy. The first row is a release build and the others are development builds.
**With 51 tries, a difference of under about 7 is noise,** so only the whole gain is shown, and no single change's. We read set `q`'s bugs. Of `r` and `p` we saw only scores, and the runs of their correct builds.

| Scheduler | `r`, of 24 | `p`, of 19 | `q`, of 8 | All | Within 30 s |
| --- | ---: | ---: | ---: | ---: | ---: |
| Fourteen patterns (`bcf78de4`) | 13 | 10 | 3 | 51% | 16 |
| Rotations | 16 | 12 | 4 | 63% | 19 |
| With lags that end at a checkpoint, and shorter waits between episodes | 15 | 10 | 5 | 59% | 23 |
| With chains on all followers or replicas, and held replies | 20 | 11 | 4 | 69% | 26 |
| With crash points aimed at learned steps, and a rebuilt node leading next | 13 | 12 | 5 | 59% | 26 |
| With time for a rebuilt leader to be read, more long lags, no episode of [disturbed transitions](transitions.md) in the first minute, and [early drains](early-drains.md); on other seeds | 20 | 17 | 6 | **84%** | 30 |

Six of the 51 bugs lose a message of an at-least-once queue. Only the last build can prove that within 60 s, and it caught all six, three of them after 50 s. Of the other 45, the first row caught 26 and the last 37.
The goal of 90% is not met. The last row is also the best of five noisy ones, on the sets whose scores guided the work, so expect less of other bugs.

With the last build, the correct blind stores passed 8 runs of 8, and the correct reference store its one run. `refstore-all.toml` caught each of eight seeded bugs in one try, after 6 to 39 s: the six for the disk's faults, resets and clock rates,
`amnesiac-votes` and `wall-clock-lease`. We did not run set `h`, `bench/rare-bugs` or any real store.

## What failed, and wrong guesses

- **That packing costs no time.** A crash of a node that a bare quorum needs costs another election, and a snapshot that is crashed is sent again only after a second. The first rotations made only 16 switches a minute.
  Such crashes are now rare, and chains are given to nodes that are cut off or that nobody waits for.
- **That a lag of one or two seconds needs a snapshot.** In one minute, 1 of 11 snapshots went to a node with old state, and the rest to wiped ones. A long lag now lasts until the leader is seen to finish a checkpoint.
- **A lower quantile for the election time.** A leader that had just died was still named, which gave an "election" of 41 ms. Every later wait was then too short to see a real one, for the whole run. A wait in vain now counts as the longest election so far.
- **A fast clock on the next leader.** It cut some elections from 0.7 s to under 0.4 s. But the heal slews the clock back at a tenth of its rate, and the first write of the primary/backup store then took 1.3 to 1.5 s in place of 0.45 s.
- **That a store which still runs 20 ms after a disk error has outlived it.** Half of the correct store's exits came later. Only a failure that has lasted 300 ms counts now.
- **Fresh noise for each choice.** A family with under a fortieth of the weight appeared in most of the runs that we read. Most of the noise is now drawn once for each run.
- **That a new leader needs no time of its own.** A node that had taken 3 s to be given a snapshot led for 100 ms, until another node's repair deposed it.
- **Resets for the whole wait for a checkpoint.** They cut the throughput so far that none came.

## What is still missed

A minute has about 20 episodes and 20 changes of leader, so each class gets one to four tries, and a try that needs the right file, byte or request in flight often misses. Singles are covered in that time, and most pairs are not.
One bug of set `r` ended its run early as `invalid` in four of six tries, with the old patterns too. We did not look at why, since that would reveal it.
The next things to try are to take damaged files in turn, to time long lags by when a checkpoint is due, and to have the load write more while a node lags.

## On the held-out sets

The 84% on the sets that guided the work did not carry over: 32 of 60 tries on `t` and `u`, against 28 at `8b7b9b7c`, and 9 of 24 on `k`, against 8.
In `u`, 19 tries were armed and 10 caught. `t02`, `t03`, `u06` and `k08` were caught by the baseline alone.
