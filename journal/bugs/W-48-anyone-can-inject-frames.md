# W-48 Anyone who reached a machine's UDP port could put frames on a run's network

Status: fixed.

A review of the documents' warnings listed it. The kernel takes a VXLAN packet from any sender that has the network's id, and that was the revision of the run's claim: a small number that any team could estimate. A forged frame could answer for a node, or cross a partition.

The run's first agent now draws a secret, in the run's part of etcd. From it and the segment come a VXLAN id of 24 bits and a tag of 23. Two rules of nftables in the hub put the tag in place of the first three bytes of each frame's source address as it enters the tunnel, and restore them or drop the frame as it leaves.
A wrong guess of either gets no answer. At 10 million packets a second, half of the 2^47 values take 81 days, where the id alone would take under a second.

| Other option | Why not |
| --- | --- |
| Accept only the run's machines' addresses | They can be forged, and the rule would be in the host's firewall |
| IPsec, MACsec or WireGuard | The kernel on which the tests run has none of them, so no test could show it |
| Two VLAN tags | That kernel lacks 802.1Q too |

Tests: `as_root_a_sender_that_knows_only_the_vxlan_id_puts_no_frame_on_the_network` in the sandbox, and `the_agents_of_a_run_agree_on_an_id_that_its_epoch_does_not_give_away` in the agent.

Cost: every frame of a run on a fleet passes two short chains in each hub, which was not measured. Every machine of a fleet needs nftables for bridges, as partitions already did.

The frames are not encrypted, so whoever can read the traffic between the machines learns the secret. The threat model says so.
