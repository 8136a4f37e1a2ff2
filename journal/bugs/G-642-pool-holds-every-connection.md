# G-642 A program's idle clients held every connection that the store allows

Status: fixed.

An independent test of the clients found it. A healthy Redis with `maxclients 16` got a `store-failure` after a pause: the Python library's pool had grown to that limit, and the nemesis's `prepare` was refused.

When the load is paused the drivers close their idle clients, but a program's connections are in its own pool. The driver started a spare process, and kept whichever succeeded first, which was the old one.
The spare now takes over as soon as it has answered any request. The old process ends once it has answered its operations.

Letting idle clients expire in the libraries was rejected: it would not help other programs, and a node that is cut off may serve stale reads only to the clients that it has.

Test: `a_pause_of_the_load_ends_the_process_that_has_the_pool`.
