# When the live check searches a key

## The problem

The live check keeps a *window* for each key: the operations whose place in the order is not yet final. A search of a window takes about linear time, so the check's cost is the number of times that each operation is searched. A file's check searches each once, which is the limit.

Three things keep a window long: a request that is still open, a queue's backlog, and appends that nobody has read. Only the last two put the next search off, until the window had grown by a quarter, and an answer of "empty" overrode that. So slow requests on a hot key made the check 230 times as costly as a file's ([X-604](bugs/X-604-slow-requests-on-a-hot-key.md)).

## Options

| Option | Assessment |
| --- | --- |
| Set a slow request aside, as an unknown write is, and cut past it | The window would stay short. But a slow write that nobody read must still be placed before it ends, and a wrong guess gets the key stuck, which costs readings of the whole record. Not built |
| Search when the window has doubled | Each operation is searched about twice. But a key that falls idle is not searched again until the run ends |
| **That, or when all that was open at the last search has ended** | Chosen. An operation is final after about three such searches, whatever the rate |

`follow/open.rs` has the rule, for all three models. An append or an enqueue causes no search by itself, since it can neither be illegal nor make anything final. A window grows by at most 131,072 operations between searches at the default `key_memory`, or by a quarter if that is more. When the record ends or reaches a gap, every window is searched.

Two traps:

- A window that exceeds the shard's budget would go to disk and come back in every round, which is quadratic again. So one that only waits for the watermark is not counted.
- A window that needs an unknown operation is first found illegal without it. The checker then minimized a witness that nobody wanted. `checker::find_order` seeks none.

## What it gained

All figures are from debug builds, on a machine that others were using. The two changes above were not timed apart.

| Load | Before | Now |
| --- | --- | --- |
| One register, 800,000 operations, one in 1,000 takes 4 s. Its export takes 1.4 s | 163 s, in the tester's release build | 3 s |
| The same on a FIFO queue that is often empty | Not timed | 5 s |
| `live-night append --operations 6000000`, one run each | 16 s | 11 s |
| `queue_night fifo-queue --operations 6000000`, three runs side by side | 18, 14, 17 s | 15, 14, 13 s |
| The same in rounds of 131,072 operations | | 5, 5, 4 s |

**A wrong guess:** that doubling would make a night of FIFO queues much cheaper. It gained little. Most of those queues are short, and are searched in each round that has a dequeue for them.

## A checker that is replaced late

Its whole reading has no need to be prompt, since the resumed reading finds the violations. So for FIFO queues it now takes 131,072 operations at a time, which is three times as fast, as the last row shows. Lists gained nothing from rounds of 200,000 (13 s for 11 s), since most of their keys are cold.

A whole generated night of FIFO queues, 864 million operations of which this checker has half, took 22 minutes in such rounds, on a core that it shared. Its memory after each tenth was 141, 157, 196, 206, 223, 235, 245, 257, 301 and 307 MiB, with a peak of 373 MiB and 1,003 MiB on disk. It ended with a million queues and 262,000 waiting messages, which is a quarter of what the drivers allow.

**What stands in the way.** The profile is flat: no function has over 7%. The verdict still waits for one core to read its whole share. A share's keys are independent, so the other checkers and idle machines could each take a part, and the parts' digests would add up as the shares' do. That needs the controller to start and collect such parts, and was not built.
