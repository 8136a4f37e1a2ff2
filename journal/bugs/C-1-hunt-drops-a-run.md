# C-1 A hunt passed although one of its runs never got its store started

Status: fixed.

Once its time was up, a hunt cancelled every run that had not begun its load, deleted its folder, and noted no problem. That was meant for runs that wait for a fleet's machines.
It also caught a store that hung at its start, and could catch the first run, which alone must inject every kind of fault.

Now a hunt cancels only a fleet's run that has not been set up on its machines, and never the first. Every other run reaches its verdict. A hunt can therefore last
`store.ready.start` longer.

Test: `a_run_whose_store_hangs_at_its_start_outlasts_the_hunt_and_counts` in `e2e/tests/tools/hunt.rs`.
