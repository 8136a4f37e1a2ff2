# J-9 Damage to a reply's length looks like a stall

Status: open.

- **Found by** a review of the known limits.
- **How it shows.** A client waits for bytes that never come, and the operation is an ordinary `unknown`. A damaged HTTP/2 frame from etcd while no call is open is missed too, and so is a header line that has lost its colon in Go. It is also listed as W-21.
- **Why it is hard.** A paused node, or a cut link, leaves a prefix of a correct reply. So calling each partial reply unreadable would make correct stores `invalid`. Only the bytes that did come can tell the two apart, and most client libraries do not show them.
- **What is left to try.** Checking a partial RESP or Kafka frame, whose buffers the adapters own. No fix has been tried.
- **Test.** `known_bug_j_9_a_reply_whose_length_is_too_great_is_lost` is expected to fail. It covers only RESP.
