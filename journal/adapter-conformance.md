# Catching an adapter's mistakes without knowing its protocol

An adapter that retries a write, or calls a timeout a failure, makes a sound store look broken. Both mistakes show
only when a reply goes missing, which a trial against a healthy store never causes. So the author first meets them in
a run, as a violation, and blames the store or the tester.

## Options

| Way | Why not |
| --- | --- |
| A fake store that misbehaves on demand | It would have to speak the team's protocol |
| Pause the node, as the nemesis does | The write may or may not land. If it does not, `failed` happens to be right, and a retry is invisible |
| A relay that counts the value in the bytes that are sent | Blind to any encoding. Our own `etcd.py` sends base64 |
| A relay that drops the first reply | The first reply may be a handshake, or the read of a read-then-write, and then `failed` is honest |
| **A relay that holds each reply while a second copy of the adapter reads the key** | Chosen |

These were weighed on paper, and only the last was built. It needs to know nothing of the bytes: the reply to lose is
the first one that is held after the value has appeared. The second copy then takes the value away, by overwriting it,
dequeuing it or noting the list's length, so that a second landing can be told from the first. That works for all four
models, and catches a retry made in the background after an honest `unknown`.

## What it found

We ran `faultline conform` on ten example plans. The adapters for the
reference store (four models), etcd (built in, and in Python), ZooKeeper, NATS streams and RabbitMQ kept every rule
that it then had. `redis-sentinel` could not be relayed, since it asks a Sentinel where to go. That is reported as
unchecked, with exit 3, and not as conforming. On the starter that `faultline init` writes it takes 3.5 s, most of it spent
waiting to see that nothing lands twice.

The rule that an `ok` must wait for the store was not in the first version. Writing the tutorial showed the need:
pymemcache's `set` returns without waiting unless it is told otherwise, so there would be no reply to lose, and the
first version could only have called that unchecked. Now the relay also holds every reply for half a timeout, and
an `ok` in that time is the mistake. The tutorial keeps the bug, as its example.

## Clients that find the nodes

A Valkey Cluster client's hidden retry was reported as the store's violation, after `conform` had left five rules unchecked: the client asked the relay where the nodes were, and went there.

| Option | |
| --- | --- |
| Drop replies with the run's own partitions | A filter can't hold one reply while the key is read, so it can't know that it dropped the acknowledgement |
| Redirect to the relay with NAT | Needs connection tracking, which a user without root can't load |
| **A namespace in which every node's address is local** | Chosen. The relay listens there on each port that a node listens on, and connects from the real network |

Such a client also has connections for heartbeats, so the reply that is held when the write shows need not be its acknowledgement. A loss therefore takes every open connection.
None of these was timed.

## What it can't see

Whether the store's own errors are sorted rightly into certain and unknown, since it can't make the store return them.
A retry of a `cas` or a `dequeue` alone, since only plain writes have their replies lost. And a retry that the store
itself makes harmless, which is no mistake.
