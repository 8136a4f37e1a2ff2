# G-642 A program's idle clients held every connection that the store allows

Status: fixed.

An independent test of the clients found it. A healthy Redis with `maxclients 16` got a `store-failure` after a pause: the Python library's pool had grown to that limit, and the nemesis's `prepare` was refused.

When the load is paused the drivers close their idle clients, but a program's connections are in its own pool. The driver started a spare process, and kept whichever succeeded first, which was the old one.

The spare now takes over as soon as it has answered any request, and the old process ends once it has answered its operations.

A first fix passed its test, but the finder's script still got `store-failure` in 5 runs of 5. In one that was watched, both drivers' old processes kept their 8 connections to the end.
A probe had succeeded on the old process before the spare answered, which dropped the spare. It now becomes current whatever happened meanwhile, and a copy of the finder's script that needs no Redis passed, in its one run.

Letting idle clients expire in the libraries was rejected: it would not help other programs, and a node that is cut off may serve stale reads only to the clients that it has.

Test: `a_pause_of_the_load_ends_the_process_that_has_the_pool`.
