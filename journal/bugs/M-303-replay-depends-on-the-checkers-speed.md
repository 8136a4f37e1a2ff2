# M-303 A replay depended on the checker's speed

Status: fixed.

The checker's, the verifier's and a Lua model's time limits are in true time. A search that ended in time in a run could reach its limit in a replay on a slower machine, or the reverse. The key was then `unknown` in one of them, and with `--fail-fast` the load ended at another time.

| Option | Verdict |
| --- | --- |
| Count work in place of time | The searches look at the clock after very different amounts of work, so each would need its own calibration, and 30 s would mean something else on each engine |
| No limit in a simulation | A tangled history would hang a hunt |
| **Pin where each limit was reached** | Chosen. It is an input of the run, as a cancellation is |

- **Fix.** Every such limit is a `history::TimeLimit`. The supervisor numbers the looks at them, and saves those that found one reached in `inputs.json`. A replay follows that list. An older folder has none, and replays by the clock.
- **Cost.** A second `run` with the same seed, as opposed to a replay, still has its own limits.
- **Test.** `a_replay_reaches_the_checkers_time_limits_only_where_its_run_did`.
