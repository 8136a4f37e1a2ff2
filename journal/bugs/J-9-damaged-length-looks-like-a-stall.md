# J-9 Damage to a reply's length looks like a stall

Status: open.

- **Found by** a review of the known limits. It is also listed as W-21.
- **How it shows.** A client waits for bytes that never come, and the operation is an ordinary `unknown`.
- **Why it is hard.** A paused node, or a cut link, leaves a prefix of a correct reply. So calling each partial reply unreadable would make correct stores `invalid`. Only the bytes that did come can tell the two apart.
- **Fixed for RESP,** in the `refstore` and `redis-sentinel` adapters. No value holds a carriage return, so an unfinished string that has one is unreadable.
- **Fixed for Kafka.** No prefix of a response can be decoded, so an unfinished frame that can be is reported when its connection closes.
- **Tests.** `a_reply_whose_length_is_too_great_is_lost`, and those in `refstore/transport.rs` and `kafka/connection.rs`, which try every prefix of a correct reply.
- **What is open.** The client libraries of etcd, NATS, RabbitMQ, ZooKeeper and PostgreSQL, and those of adapter programs, do not show a partial reply. A damaged HTTP/2 frame from etcd while no call is open is missed too, and so is a header line that has lost its colon in Go.
  `known_bug_j_9_a_nats_message_whose_length_is_too_great_is_lost` shows the first.
- **Counting bytes below the adapter is not enough.** Bytes that come after a request and complete no reply are also what HTTP/2's window updates, NATS's pings and the first steps of a transaction look like. And nothing below a program says which connection has which request.
  A relay that keeps each connection's unparsed tail would work for the built-in protocols, at the cost of a copy of every byte.
- **What that relay would take.** The NATS and ZooKeeper libraries dial for themselves, so each of their requests would cross two more sockets. Each of five protocols also needs its own rule for a tail that no correct prefix can have, such as one that ends in PostgreSQL's `ReadyForQuery`. It has not been built.
  Meanwhile no client gets a wrong value from such a reply. The call counts as unanswered, as if the store had dropped it, and later bytes that complete the frame are decoded and checked.
- **What can't be known.** A RESP array whose count is too great is a prefix of a correct reply.
