# G-671 A restart of `fleet up` deleted etcd, and with it the fleet's hunts and baselines

Status: fixed.

An independent test of the operator's tools found it. After a restart on the same folder `fleet runs` listed nothing, and `fleet attach` and `--against` knew no hunt.

The command removed etcd's data at every start, since it drew new ports and the members' data names their peer ports.

It now keeps those ports in `etcd/peer-ports.json`, and starts the same cluster. Agents that were killed are still listed until their leases end, so it waits for new incarnations before it prints their addresses.

Test: `a_fleet_that_is_brought_up_again_remembers_what_its_etcd_held`, in `e2e/tests/fleet/start.rs`. It has one member, since another test could take the ports of three.

Cost: the command fails if another program has taken one of the ports, or if `--etcd` differs, and says how to start afresh. The etcd of a folder from an earlier version is still removed once.
