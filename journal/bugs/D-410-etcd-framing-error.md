# D-410 A reply from etcd with a damaged HTTP/2 frame was an ordinary unknown outcome

Status: fixed.

A review of the code found it. [C-2](C-2-undecodable-value.md) makes a reply that can't be decoded rule out a pass. The etcd adapter recognised only the errors of gRPC's messages and of Protobuf.
A damaged length, type, stream or header of an HTTP/2 frame ended the call with an error of the transport, which was recorded as unknown, and that is always legal.

The adapter now looks among the error's causes for one that the client's own HTTP/2 library raised, with the reason `PROTOCOL_ERROR`, `FRAME_SIZE_ERROR`, `COMPRESSION_ERROR` or `FLOW_CONTROL_ERROR`. Such a reply is unreadable.
A connection that ends, even within a frame, and a reset or a GOAWAY that the member sends, stay unknown.

The test is `etcd_with_a_damaged_http2_frame` in `adapters/tests/broken_frames.rs`, and the control is `etcd_that_is_cut_off_at_any_byte_or_ends_the_call_itself`.

Limits: damage that leaves valid frames, such as a frame's length that is a little too long, looks like a store that stalls. [D-530](D-530-torn-grpc-message.md) covers a call that then ends with OK. A damaged frame that arrives while no call is open only closes the connection.
