# G-1 At `read-committed`, a node that had lost every write passed

Status: fixed.

An independent test of the core found it. A node came back empty and got only later writes. Its final reads showed the marker and lacked about 1,970 acknowledged appends.

Only a group's last transaction was compared with the writes. That one writes, so the store sent it to its primary.

Each node's last read that shows the marker is now compared too (`checker/src/transaction/coverage.rs`). The run is `invalid`, since the level allows such a read and no witness exists.
With no snapshots, a correct node may show the marker before it has the other keys. So at this level the driver repeats the read, up to ten times in half a second, until it matches what the marker's transaction read.

The test is `a_write_that_one_nodes_final_read_lacks_is_missing`.
