# A-3 A node's TCP sockets survived its power loss

Status: fixed.

A server that bound without `SO_REUSEADDR` met its former self's `TIME_WAIT` sockets, and was blamed for crashing. Each peer read a clean EOF, so half-open connections were never tested.

The power loss was a kill, at which the kernel closes every socket in good order. Now the node drops all that it sends from before the kill until its next start, and its sockets are
destroyed (`sandbox/src/network/outage.rs`). [The journal](../power-loss.md#the-network-during-a-power-loss) has the options and the cost.

The tests are in `sandbox/tests/faults/outages.rs`. A kernel that can't destroy a closed socket still keeps it, and `faultline doctor` says so. No such kernel was tried.
