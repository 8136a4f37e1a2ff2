# Y-207 An adapter that the host has stopped lengthens the store's recovery

Status: open.

- **Found by** an independent tester.
- **How it shows.** The host stops or kills the drivers' adapter programs just as a scripted kill is healed. A correct store gets a `store-failure` for `objectives.recovery`, in 7 of 7 tries.
- **Cause.** By reading, `verdict/src/availability/recovery.rs` does not ask whether the clients worked during the recovery. A missed `ready.heal` does ask that.
