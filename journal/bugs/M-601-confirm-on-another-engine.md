# M-601 `--confirm` took a failure rate from one engine and its passes from the other

Status: fixed.

`hunt shrunk.toml --confirm --engine real` accepted a plan that was shrunk in simulation, and the other way round. A race that fails in 20 simulated runs of 20 may never show on the real engine,
so three passes there confirmed a fix of an unchanged build. This was found by reading. The command is now refused.

Test: `a_shrunk_plan_fails_every_time_and_only_a_fix_is_confirmed` in `e2e`.
