# X-605 A run announced a lost write, and passed without a word about it

Status: fixed.

An independent tester found it. An at-least-once queue hid a message for a minute. An early drain missed it, the run printed a violation, and the store then delivered it. The pass was right, but the result did not mention the key.

The rule that restores confirmed violations dropped that one in silence. It now adds a note that names the queue and says that the loss is withdrawn. That rule also dropped a contradicted violation of any other kind on a drained queue, which is now reported as the bug in Faultline that it would be.

The test is `a_queue_that_delivers_its_message_after_an_early_drain_has_no_violation` in `verdict/tests/hidden_messages.rs`. The live status still counts the key as violated until the run ends.
