# M-301 An interrupted hunt waited for a simulation without limit

Status: fixed.

Of 157 simulated hunts, 15 had not ended soon after SIGINT. An interrupt was then made to skip replays and controls, with no proof that those were the cause.

- **Reproduction.** With that change, 83 hunts of the reference store and of the blind sets q and h were interrupted at random times, on an overloaded machine. All ended within 0.9 s, so the replays were probably the cause.
- **What was left.** A cancelled run heals its faults and stops its drivers, which is bounded only in virtual time. A slow store, a storm of messages or a starved core makes that last minutes, and the hunt then discards the run.
- **Fix.** A hunt or a shrink waits 3 s for a cancelled simulation whose status shows no failure and no suspicion, and then kills it. One that has found something is still awaited, until a second interrupt.
- **Test.** `an_interrupted_hunt_does_not_wait_for_a_simulation_that_has_found_nothing`, which stops the supervisor.
