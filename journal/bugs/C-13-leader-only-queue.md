# C-13 A queue whose followers refuse clients could not be tested

Status: fixed.

With `serves = "leader"`, every run of either queue model was invalid: "n2 did not answer that k0 is empty". A sweep needed that answer from every node.

With that setting a question that one node does not answer now goes to the next, and later sweeps leave that node out. Every node is still asked once, so a follower that does hold a message can deliver it.
The test is `queues_whose_followers_refuse_clients_are_drained_at_the_leader`.
