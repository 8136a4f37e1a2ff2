# J-9 Damage to a reply's length looked like a stall

Status: fixed, with a limit.

- **Found by** a review of the known limits. It is also listed as W-21.
- **How it showed.** A client waited for bytes that never came, and the operation was an ordinary `unknown`. So the run could pass.
- **Why it is hard.** A paused node, or a cut link, leaves a prefix of a correct reply. Calling each partial reply unreadable would make correct stores `invalid`.
- **Fix.** Each built-in adapter reports bytes that no correct frame of the stated length begins with, which rules out a pass. RESP's and Kafka's own parsers do that. For the others, `adapters/src/unfinished_frames/` watches the socket below the client library.

| Protocol | An unfinished frame has ended if |
| --- | --- |
| RESP, NATS | A value holds a carriage return, or NATS's headers have had their empty line |
| Kafka | It can be decoded |
| PostgreSQL | It ends with `ReadyForQuery` |
| AMQP | Its method or properties can be decoded, and the end byte follows. Or a body holds that byte |
| ZooKeeper | Its length is none that its first 20 bytes allow |
| HTTP/2 | It holds its own call's trailer, or a frame of a fixed length states another |

- **HTTP/2's trailer needs another rule,** since any prefix of its fields is a whole trailer. It is reported if the client gives up on an open connection that has stopped inside one, after fewer than 500 bytes. TCP does not cut so few, and a server would have to stall between two writes within a block of about 2 bytes.
- **Cost.** The libraries of NATS, ZooKeeper and RabbitMQ dial for themselves, so they are given a port on the loopback device, and each request crosses two more sockets. etcd's and PostgreSQL's take a wrapped socket.
  The port is in the client's own network namespace, which no other run shares.
  With a NATS bucket at an offered 2,000 op/s, in three alternating pairs of development builds on an overloaded machine, the tester took 953, 647 and 607 µs an operation without the relay, and 1,115, 751 and 778 with it.
  That is 16 to 28% more, of which some is fixed cost over fewer operations. It was not measured on a quiet machine.
- **Real stores** passed one run each under their examples' faults: `etcd-watch`, `nats-sync-always`, `postgres-serializable`, `rabbitmq-quorum` and `zookeeper-session`. `nats-log` was `invalid` on a starved host, with a slow recovery and no unreadable reply, and passed in simulation.
- **Tests.** `unfinished_frames/tests.rs` cuts each kind of reply at every byte, and overstates each length. `tests/broken_frames.rs` does that below each real library.

## Rules that lost

| Rule | Why not |
| --- | --- |
| Count the bytes that complete no reply | Window updates, pings and the first steps of a transaction look the same |
| A frame that stays unfinished while no fault is in force | A fault is in force for about half of a run, so one damaged reply would pass half of the time. And a starved server stalls within a large reply, which would make correct runs `invalid` |
| Keep the connection open until the frame ends | A kill, or the store's own idle timeout, closes it first and leaves the question open |

## The limit

Some damage leaves exactly a prefix of a correct reply, which no tester can tell from a stall: a count of RESP elements or an AMQP body size that is too great, a trailer's length after a long reply, and a length in an etcd watch until later frames fill it. [Y-201](Y-201-data-frame-that-takes-from-its-trailer.md) covers a frame that the next one does fill.
Nothing below an adapter program knows its protocol, so a program must find such a frame itself. In none of these does a client get a wrong value, and later bytes that complete the frame are decoded and checked.
