# K-404 etcd's compactions were not checked

Status: fixed.

A compacted revision could be read or compacted again, and nothing said so. A read of the past lost the revision of its reply, so a stale member passed.

These rules concern the whole store, so no register can hold them. `etcd/past.rs` applies them to the replies in real time, and shows a breach as a read of an impossible value, as the watches' rules do.
A refusal is evidence too: it needs a compaction that had been asked for, and it binds later requests.

An empty `operations.json` is now a gap, since a report that lost one client's writes would blame the store for their values.

Ordinary requests whose revisions contradict real time only across keys still give `unknown`.

Tests: `compactions_and_reads_of_the_past_are_checked`, and `a_report_is_checked_with_all_its_clients` for the empty file.
