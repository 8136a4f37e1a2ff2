# G-93 A brief SIGSTOP from the host suspended the latency limit

Status: fixed.

An independent test of the verdict's fixes found it. After the host had stopped a store for 0.6 s, 13 s of replies that took 150 ms passed a limit of 50 ms. No latency counts from an incident until the store is found ready or `ready.heal` ends, and the nemesis checked only after exits.

It also checks after it has revived a node that it found paused or stopped. The test is `the_store_is_found_ready_again_after_its_host_paused_it`.
A nemesis that is replaced before that check does not pass it on.
