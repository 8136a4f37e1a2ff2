# J-112 Writes that time out can use up all but one of a driver's idle readers

Status: disproved.

- **Found by** a review of the known limits.
- **The claim.** With so few readers left at a node that is cut off, ZooKeeper's stale reads might pass.
- **Why they do not.** The pool never lends a node's last idle reader to a write, and one reader is enough. We ran `zookeeper.toml` with 8 drivers of 2 workers, which keep one each. It was a violation on 3 seeds of 3.
- **Test.** `a_node_gets_only_a_few_more_clients_than_there_are_workers_and_none_is_closed` covers the pool.
