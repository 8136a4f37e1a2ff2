# B-907 The watches of etcd's report were skipped

Status: fixed.

An independent test with public reports and files found it. `watch.json` was never opened, so a report whose failure was a dropped event passed.

Calling such a report `unknown` was the cheap fix, but every real report has watches. So they are checked (`history/src/foreign/etcd/watch.rs`). Each event, and its previous value, is a read at a past revision. Each response must hold exactly the known changes to the watch's keys since the one before.
A change is known from an acknowledged write, a read's revision or any watch's event. One that only an unanswered write made, and that nothing saw, can be dropped unseen.

The test is `a_reports_watches_are_checked`.

The two real reports in the history of etcd's repository keep their verdicts, a pass and an `unknown`. Their watches add 1,321 and 550 reads.
