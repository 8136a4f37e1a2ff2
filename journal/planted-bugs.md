# Can a newcomer get from a failure to its function?

## Problem

The debugging tools had been tried only by their authors, on bugs that they knew. The goal is that someone who has not seen five planted bugs names the faulty function of four, within ten minutes each.

## The trial

The store was a 200-line key-value server with a cache of replies, on vendored copies of hashicorp/raft 1.7.2, raft-boltdb and bbolt, which have 16,000 lines. Each of five copies got one unmarked bug, and had no history and equal file times.
The reader was given a copy's source, its program with symbols, its plan, and the folder of a failed simulated run. It was told not to compare the copies with each other or with the libraries' own source.

Both the planter and the reader were models, so the grades are model-labelled.

| Kind | Planted in | The run showed | Named | Seconds | What led there | Source read |
| --- | --- | --- | --- | ---: | --- | --- |
| Recovery | `Raft.restoreSnapshot`: resumes one entry late | A stale read | Rightly | 85 | The log had a restart from a snapshot just after the write. `--save-disks` showed that the snapshot rightly lacked it, and probes that it was never applied | The server, and four functions |
| Missing sync | bbolt's `Tx.writeMeta` | A crash on an undecodable log | Rightly | 48 | `--timeline` with probes: each commit synced its pages, and nothing after its meta page | Two functions |
| Wrong comparison | `Raft.requestVote`: the test of the index is never true | Lost writes | Rightly | 68 | The logs had a new leader and a truncated suffix. Probes cleared the commit, and showed the vote that was granted | Two functions |
| Race | The server's `get`: fills the cache after releasing its lock | A lost write | Rightly | 36 | One node, no restart, and a stalled thread. Probes showed a fill that began 1.4 ms before the write's invalidation | One function |
| Stale read | `Raft.verifyLeader`: takes the shortcut for one node with three | A stale read | Rightly | 27 | Probes: the read followed the check by 5 µs, with no message between | One function |

## What it does not show

- The reader knew both libraries in outline, which chose its probes. It reads far faster than a person, so the times say nothing of a person's.
- The race was settled by reading. The reader had seen the correct function in another copy seven minutes earlier. The probes narrowed it down and did not prove the order, since they list entries and no returns. Without that case the result is four of five.
- No answer used `shrink`, `explain`, core files or packets. All five used the witness, the logs, `--timeline` and `--probe`.
- Four bugs showed within two runs of a hunt at 300 op/s on 100 keys. The race did not show in two such runs, and did in the fourth at 1,000 op/s on 8 keys.

## What the reader missed

| Gap | Since |
| --- | --- |
| A witness was printed with relative times, and `--from` takes the run's. Each case began with a script over `result.json` | `run` and `replay` print the command for the earliest witness, as `to look` |
| `shrink` had one step after 17 s, and did not say which until its experiments had ended | It names the kinds and the file at each improvement |
| The timeline lists no faults and no stalls. A probe lists no returns, and a goroutine moves between threads | Open |
| A crash's reason joins all the faults before it with "and" | Open |
