# G-642 A program's idle clients held every connection that the store allows

Status: open.

An independent test of the clients found it. A healthy Redis with `maxclients 16` got a `store-failure` after a pause: the Python library's pool had grown to that limit, and the nemesis's `prepare` was refused.

When the load is paused the drivers close their idle clients, but a program's connections are in its own pool. The driver started a spare process, and kept whichever succeeded first, which was the old one.

A first fix has the spare take over as soon as it has answered any request. Its test passes, but the finder's script still got `store-failure` in 5 runs of 5. In one that was watched, both drivers' old processes kept their 8 connections to the end.
By reading, a probe succeeds on the old process before the spare has answered. That drops the spare, and `keep_only` does nothing for a process that was dropped. Making the spare current whatever happened meanwhile has not been tried.

Letting idle clients expire in the libraries was rejected: it would not help other programs, and a node that is cut off may serve stale reads only to the clients that it has.

Tests: `tests/known-bugs/run G-642` is expected to fail. `a_pause_of_the_load_ends_the_process_that_has_the_pool` covers a pause with no probe.
