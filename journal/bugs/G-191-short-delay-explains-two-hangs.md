# G-191 A delay of 20 ms explained two hung clients

Status: fixed.

An independent test of the verdict's fixes found it. The fix of G-82 let any fault but a clock's explain two hangs at its victim.

A delay explains a hang only if 20 times its length is half of the wait, and a slow disk only if a sync for each worker is. Packet loss, resets, half-open connections, CPU starvation, disk errors and delays must also have held a call from their beginning.

The tests are the last five cases of the golden `attribution/hangs.txt`, of which three passed wrongly without the fix.

To excuse no hang while its node answers other calls was not built. A sharded store's node serves one shard while a partition holds another.
