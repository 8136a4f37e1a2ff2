# G-604 A log's node that returned no message passed

Status: fixed.

- **Found by** an independent test of the group models.
- **How it showed.** After its restart, n3 answered every `poll` with no messages. The adapter named no readable replicas, and the run passed.
- **Cause.** A final read had one ordinary reader, which any node could answer, and one for each named replica.
- **Fix.** After the last heal, with `serves = "all"`, each node has an ordinary reader. It reads from offset 0 if no replica is named. Otherwise the replicas' readers do that, and it needs only the marker. A node that stays behind makes the run `invalid`, since a poll may lag.
- **Test.** `as_root_every_node_must_answer_an_ordinary_poll_of_a_log`.
- **Cost.** With no named replicas, each topic is read once for each node, and not once. Otherwise there is one more poll for each partition and node.
