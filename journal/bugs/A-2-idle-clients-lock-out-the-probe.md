# A-2 The tester's own connections locked out its probe, and the store was blamed

Status: fixed.

A correct store allowed 40 connections. During a pause of its node the 50 workers took them all, and then kept them although they were idle. So the checks of readiness, or the writes, were refused for a whole limit.

Half of the way into a limit the drivers now close their idle clients and pause the load, and no store is blamed without that ([pacing](../pacing.md)). The check gets through, and the run passes.

Cost: each such window lasts half of `store.ready.heal`. The clients that hold a group model's state, such as consumers and watches, stay open.

Test: `as_root_the_testers_idle_clients_do_not_lock_out_its_check_of_readiness` in `e2e/tests/cheats/pacing.rs`.
