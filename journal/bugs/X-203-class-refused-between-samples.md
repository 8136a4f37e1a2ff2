# X-203 A class of request or a node could be refused for any time between two samples

Status: fixed.

- **Found by** an independent tester. With no fault, a store refused every `cas`, every delete, or everything at one node, for four times `ready.heal`, and passed.
- **Cause.** Classes and nodes were sampled only at a window's two ends. In between only keys were watched, and a success of any class ends a key's wait.
- **Fix.** Drivers report the first failure of each node and class since its last success. One that has failed for an eighth of the limit begins a wait for service, from that failure. A request that hangs or gets an empty answer is no failure, so the wait begins at the latest a quarter of the limit after the last success, when drivers ask for it. The next fault and the load's end wait for one that has failed for 250 ms.
- **Tests.** `a_node_is_watched_throughout_a_window_from_its_first_failure` and `a_class_or_a_node_fails_from_its_first_failure_or_from_when_it_must_have_been_asked`.
- **Cost and limits.** A healthy store gets no more requests or events. Nothing is watched while the plan's checks run, or while another shard's episode does. Starting the limit at the last success would have been simpler, and would have given a rare class only three quarters of it.
