# Archiving a night while it runs

## The problem

After 90 minutes on one-core machines, archiving 2.3 to 5.8 GiB took 138 to 300 s, and a night has four times that. These passes over the record came after the load's end, one after another:

| Pass | Now |
| --- | --- |
| The leader collects the record from the recorders, and the evidence from the checkers | Only the tail |
| It hashes both, so that a fetch from its machine can be checked | The hashes are known from when the files were written |
| It hashes them again for the archive's manifest | The same |
| It uploads them to one keeper, and then to another | Each keeper links its own copy. The second is sent the tail |
| If the leader shares a machine with a recorder, as in the nightly plans it may, that recorder's files are hashed and uploaded too | Left out, unless the record has a gap |
| A whole fetch downloads the run, and then waits while both keepers hash their copies | They hash during the download |

The fifth was found only by measuring: 820 MiB of record made an archive of 1,230. It would also explain why the register run had 5.8 GiB for 150 million operations of 24 bytes.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Keep the archive on the recorders' machines | With three recorders none has the whole record, and their files differ after any failover. Every part of the archive rests on two copies of one manifest |
| Upload to an attempt during the load | The keepers would be the store's machines, while those are under test. An attempt with no entry is never swept, so a dead run would leak two copies, and in a bucket for good. A new leader would need the old one's attempt and hashes |
| Collect early into the run's `record/` folder | Every reader of a dead run would meet a third and a fourth copy, and no agent may delete those |
| **Both controllers stage a copy, and their machines are the keepers** | Chosen. The protocol of attempts, manifests and commits is unchanged, and a link only stands for an upload. The standby can take over with nothing to collect |

## How it works

- Each controller reads whole chunks from the recorders every 10 s, and cuts them where the writer did. So both make the same files, whichever recorders they read (`recorder/src/collector.rs`).
- Each follows the checkers' evidence too, which is a fifth of the bytes (`controller/src/early_copy.rs`). Events are small, and are collected after the seal.
- The files are in a hidden folder of the run, named by their hashes (`agent/src/archive/staging.rs`). The agent removes it when the run ends, or at its next pruning if it died first.
- After the seal the leader walks each stream from its first frame to its sealed end, and reads again whatever it lacks.

## What is checked, and when

A frame's checksum is checked as it arrives, and the hash is taken from those bytes in memory. A staged file has a fixed modification time, so a write, a truncation or a removal shows without a read.

Reading 28 GB again would take minutes on a cloud disk, so damage that leaves no trace is not looked for at the end. It can't become the truth, since the manifest has the hash from before it. It is found:

- by any fetch, which then takes the other keeper's file;
- before any machine prunes the run, so while the recorders still have their frames;
- by an upload of that file, after which the leader reads all its staged files, collects the damaged ones again, and archives once more;
- before the leader reads the record by itself.

## Measured

MEASURED

## What is left

- A bucket, or an archive on another file system than the data folder, still gets whole uploads: one and two passes, where there were two and three.
- A standby that is replaced in the last minutes has not caught up, and is sent the rest. So are a run's earlier segments.
- If the controllers' machines would be left too full for another such run and others would not, the run is uploaded to those ([KN-63](bugs/KN-63-default-reserve.md)).
- Late replies that no outcome holds still cost a reading of the whole record before the verdict.
- The standby needs a disk for a whole copy, and the recorders are read twice more during the load, which for a night is 1.6 MB/s.
- A role that holds a staged file open could write to it after it is linked, until the run's end a few seconds later. That damages only its own team's archive.

## A wrong guess

Checking the keepers' copies during a download seemed to change nothing but time. It moved the simulation's schedule, which then found [an older bug](bugs/trimmed-copy-taken-for-whole.md).
