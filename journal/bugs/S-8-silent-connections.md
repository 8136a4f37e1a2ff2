# S-8 Silent connections with no certificate shut everyone out of an agent

Status: fixed.

With 800 silent connections to each agent, no team completed a handshake, and a run that was under way gave its user no verdict.
A listener stopped accepting at 256 handshakes, and each kept its place for 5 s.

A listener now always accepts. When it has 2,048 handshakes, or a quarter of its process's descriptors, it drops the oldest one of the host that has the most.
So a flood displaces only itself, and even a peer on the flooding host has until half that many more connections have arrived. The agent raises its limit on descriptors to the hard limit.

At first a flood from thousands of addresses still won. Each had one handshake, so the host that had the most was an honest one with two, and a run could not be archived.
The newest half of the places are now never dropped. The test is `a_flood_from_many_hosts_spares_the_new_handshakes_of_a_host_that_has_more`.

Dropping silent connections first was rejected: an honest connection is silent for a moment too, and would be the first to go if every other had sent one byte.

The tests are `silent_strangers_displace_each_other_and_shut_nobody_out` and `a_flood_from_one_host_displaces_only_its_own_oldest_handshakes`, in `rpc`.
A burst of honest connections over that number now loses its oldest, where it used to wait.
