# Events in the record

Safety was a function of the record and needed few fixes. Recovery and blame were judged live, and each half-made judgement needed its own key in etcd to survive its process. Replies that were late, partial or
unreadable had three such keys of their own, each with a cap, and the controller judged them, so `faultline check` could only repeat its sentence. To judge once, everything that a process sees must be as
durable as an operation, and a successor must be able to read it in the sixth hour of a night.

The options below were weighed by reading the protocol. Only the chosen ones were built, so the others have no measurements.

## Where events go

| Option | Why not |
| --- | --- |
| etcd | The load on etcd would grow with the run, values stop at 1.5 MiB, and an excuse is lost with etcd (D-611) |
| A driver's events among its operations | A night is 864 million operations, which each reader would have to skip. The nemesis and the controller would need another way |
| A second catalog, sealed after the first | It would take the controller's last events. But the checkers' questions depend on the events, and their answers are matched by index, so the events must be final before the questions are asked |
| **Streams with no workers, in the same catalog** | Chosen. The writer, the fence, the restoring of copies and the seal are the code that operations use |

Event streams have their own range of numbers. A stream's number names its host in exports and picks its recorders, and with interleaved numbers four recorders could have had every driver on the same two.

## Three things that the operations' protocol assumed

**That a stream never goes idle.** A driver writes a clock exchange every 100 ms, so it soon notices a lost recorder and moves. A controller may write nothing for hours. Its two recorders could be lost one after the
other, each with its frames safely copied, and at the seal nobody would be left to fence: a gap, from two failures that the record promises to survive. So an idle stream writes a heartbeat every 0.5 s.

**That another frame always follows.** A recorder gives out only the frames that it knows to be acknowledged, and learns that from the next append. So a flushed event would be invisible to a successor. Reading beyond the
acknowledgement was rejected: a successor could rely on an excuse that only one recorder has, and one machine can take that recorder and the old nemesis together. Having the reader fence its predecessor would have left
live writers unreadable. So a flush is two commits, the events and then a heartbeat.

**That a writer may give up.** A driver exits after 20 s without recorders. The controller starts the recorders, so its stream waits without limit, and what it could never commit goes into `facts.json`.

## Replies

The values of failed calls were judged by a group's checker, from its spilled operations, and those of late answers by the controller, from the record. One function now reads the record for both, a stream on each core,
and only if there is such a value. The price is that a group model's run with such a value reads its record once more before its verdict, where a checker used to answer at once.

A late answer that was only stale passed (D-703), since the record had its read as unknown.

| Option | Why not |
| --- | --- |
| Record the late reply as a new operation | Its start lies behind the checkers' watermark, and any later start would convict a correct store |
| Have the worker wait for it | That changes the load: each hung request would take a worker for 10 s more |
| Look for an overwrite of its value in the last scan | A second checker, which gives no witness and misses a read that contradicts another read |
| **Leave the read open, and finish it late** | Chosen. The checker, the verifier and the exports see an ordinary operation. The watermark waits for up to 10 s, as it would for a long timeout |

Most other operations [are left open too](bugs/D-703-late-answer-with-a-wrong-value.md), but only during the load. A late read counts as
unknown for availability, or a store that answers only after the timeout would count as serving. Its flag did not fit in an operation's two cache lines until the margin lost a byte of padding.

A driver's crash still goes through etcd. Its agent is the witness, and an agent writes no stream.

## A wrong guess

The plan was that no test would notice the new streams, since operations keep their numbers and their manifest entry. But the controller publishes every stream's position under one key, and the tests of lost
machines read it. Heartbeats also move those positions, which would have made "wait until more is acknowledged" return with no operation acknowledged.

## Old folders

Each version of the record only adds kinds of entry, so operations need no migration. Facts do, and their compatibility was spread over serde aliases and defaults, one of which made a missing fact favour a pass. Now `facts.json`
has a version, and one without it goes through `verdict/src/migration.rs`. Taking the conclusions from an old `result.json` would have been shorter, but a run that was killed has none. The price of the strict default is that
a pass of versions 1 and 2 checks as `invalid`: those runs did not ask the nodes for their last crashes.
