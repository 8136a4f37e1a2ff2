# K-401 An etcd watch could drop the event of a write that timed out

Status: fixed.

A watch owed only the changes whose revisions an acknowledged write or a read gave. A write that timed out has none, although the file often proves it.

Two kinds of proof now count (`etcd/watch.rs`, `etcd/presence.rs`):

- **Its revision is known,** from the next event's `PrevValue` or from a condition that held.
- **Only its span is known.** The key is present at one revision and absent at a later one, or the reverse. Every key is absent at revision 1, and a put that is not marked as a creation shows that its key was present, if the report has such marks. The revisions of acknowledged writes are taken off both ends of the span, and a watch that covers the rest owes an event of that kind in it.

A gap between revisions is not taken as proof, since a report that lacks one client's writes has such gaps too. Nor is a key's `Version`.

[The replay](../etcd-replay.md) has since replaced `presence.rs`, and takes gaps and versions as proof too.

Tests: in `analysis/tests/other_tools/etcd.rs`, a model of etcd makes 400 reports. Each passes with a watch of random revisions, and each is a violation with any one event dropped.
