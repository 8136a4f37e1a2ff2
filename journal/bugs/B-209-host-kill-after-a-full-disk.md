# B-209 A kill by the host after a full disk was blamed on the store

Status: fixed.

An independent test of the verdict found it. The host killed an in-memory store 3 s after a `disk-full` was healed. The exit was taken for a part of that fault, although BPF had seen the sender, and the lost data was a `violation`.

Faults and `expected_exits` were tried before the sender. With [V-3](V-3-supervised-server-killed-for-its-leak.md)'s fix the kill is an incident, and the violation is withdrawn.
The tests are "The host killed the leader just after its disk was full" and the case after it, in the golden `attribution/kills.txt`.
