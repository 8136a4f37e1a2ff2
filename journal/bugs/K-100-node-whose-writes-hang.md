# K-100 A node whose writes hung after its restart passed

Status: fixed.

- **Found by** a reading of the rules of availability.
- **How it showed.** A node answered reads and never a write. Any operation shows that a node serves, and the other nodes took the retries of each key, so nothing waited.
- **Cause.** No subject stood for the writes of one node.
- **Fix.** Where every node serves, a write that times out begins a wait for its node, unless the node has answered a write since. Any answer to a later write there ends the wait, a refusal too. The verdict judges that wait as it does a silent node (`driver/src/availability/waits/hung_nodes.rs`).
- **Test.** `as_root_a_node_whose_writes_hang_after_its_restart_has_not_recovered`, the driver's `hung_node` tests, and two golden cases.
- **Wrong guesses.** The first version retried whichever key had hung, and an audit queue does not expect a write that it has not chosen: the driver panicked. Judged as one key, the wait looked like chance, since other keys' probes hung at the same node.
- **Cost.** The wait begins only at a timeout. So it is not seen if the load ends within `workload.timeout` of the first such write, or if every later recovery window is shorter than that and a fault breaks the node's connections.
