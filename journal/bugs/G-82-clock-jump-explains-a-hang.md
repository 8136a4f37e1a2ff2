# G-82 A clock jump at a node explained a client that hung at that node's damaged reply

Status: fixed.

An independent test of the fixes of the clients found it. A client hung for good at a damaged value from n1 while n1's clock was wrong for 8 s, and the run passed. Any kind of fault at the node explained a hang.
For the same reason a long partition explained one at a node on either side, and any fault explained that of a client with `routes`.

`verdict/src/rules/hangs.rs` asks whether the fault could have held that call:

| The fault | Explains |
| --- | --- |
| Stops the node, or cuts it off from its clients | Any hang there, since no reply can have come |
| Changes a clock | None |
| Any other, at one of its victims | A hang that is not the only one there |
| A cut, at a node of its larger side, or any fault for a client that routes | The same, and only if one of those calls was sent within a timeout of the injection |

An adapter's program reports two hung operations for each node and second, where it reported one, so that the verdict can tell one from many.

The test is the golden `attribution/hangs.txt`, of whose cases six passed wrongly without the fix.

Cost: a client with no timeout makes the run `invalid` if a correct store holds a call for over 5 s because its clock was set back, or holds just one call behind a partition.
Two damaged replies from one node in the first second of a partition look like two forwarded requests, and only the client could tell them apart.
