# G-772 The libraries' reserved readers can take a store's last connections

Status: open.

An independent test of the fix of G-643 found it. A correct Redis with `maxclients 6` and 4 workers got a `store-failure`, since the nemesis's check of readiness was refused. The library from before that fix passes.

That fix keeps two idle clients of each node for reads, so a driver's program can hold two more connections than it has workers. It takes a limit within twice the number of drivers of `workers`. The Go library was not tried.

The fix of G-643 was kept, since that bug was a wrong pass under an ordinary partition. No fix has been tried. One would be to reserve readers only among the clients that a node's writes have already opened.

`tests/known-bugs/run G-772` is expected to fail.
