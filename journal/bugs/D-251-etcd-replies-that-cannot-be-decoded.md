# D-251 The adapters for etcd and ZooKeeper still called some replies that they could not decode unknown

Status: fixed.

[C-2](C-2-undecodable-value.md) made such a reply rule out a pass. A fake server showed four cases that it missed, in each of which the operation was recorded as unknown and nothing else was said.

- A poll of an etcd watch dropped the error of any response but its first, on the assumption that the next poll would meet it again. The gRPC library gives an error only once.
- The renewal of an etcd lock called every error of its stream unknown.
- A gRPC message with a damaged flag, or a length of over 64 MiB, has another error than a damaged body.
- ZooKeeper's library has another error for a reply whose number is that of no request.

One function now classifies the errors of all etcd calls and streams. A message that ends early is still unknown, since a member that resets the stream leaves the same.

Tests: `etcd`, `etcd_keep_alive`, `etcd_watch_after_an_intact_response` and `zookeeper` in `adapters/tests/broken_frames.rs`, each with its control.

Cost: a correct etcd that sends one response of over 64 MiB now makes the run invalid.
