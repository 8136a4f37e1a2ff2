# N-105 `defragment` needed HTTP on etcd's client port

Status: fixed.

Its probe read a counter from `/metrics`. With `--listen-client-http-urls`, which etcd recommends, the client port speaks only gRPC, so every plan with the `action` fault was `invalid`.

The member does not say where its metrics are. So where the client port has none, the action reads the database's size by gRPC just before and just after, and is confirmed if that fell. Nothing but a defragmentation shrinks it.
The counter is still preferred, since a database with no free pages does not shrink. The action is then repeated, like any other that is unconfirmed.
