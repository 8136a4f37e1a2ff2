# D-251 The adapters for etcd and ZooKeeper still called some replies that they could not decode unknown

Status: fixed.

[C-2](C-2-undecodable-value.md) made such a reply rule out a pass. A fake server showed four cases that it missed, in each of which the operation was recorded as unknown and nothing else was said.

- A poll of an etcd watch dropped the error of any response but its first, on the assumption that the next poll would meet it again. The gRPC library gives an error only once.
- The renewal of an etcd lock called every error of its stream unknown.
- A gRPC message with a damaged flag, or a length of over 64 MiB, has another error than a damaged body.
- ZooKeeper's library has another error for a reply whose number is that of no request.

One function now classifies the errors of all etcd calls and streams. A message that ends early is still unknown, since a member that resets the stream leaves the same.

Tests: `etcd`, `etcd_keep_alive`, `etcd_watch_after_an_intact_response` and `zookeeper` in `adapters/tests/broken_frames.rs`, each with its control.

The first fix also called a proxy's error page unreadable, since the gRPC library reads its first byte as a damaged flag. So a kill of a correct etcd behind a proxy would have made a run invalid. A reply whose HTTP status is not 200 is unknown again.
Test: `etcd_behind_a_proxy_that_answers_with_an_error_page`.

Cost: a correct etcd that sends one response of over 64 MiB now makes the run invalid.
