# Y-207 An adapter that the host has stopped lengthens the store's recovery

Status: fixed.

- **Found by** an independent tester.
- **How it shows.** The host stops or kills the drivers' adapter programs just as a scripted kill is healed. A correct store gets a `store-failure` for `objectives.recovery`, in 7 of 7 tries.
- **Cause.** By reading, `verdict/src/availability/recovery.rs` does not ask whether the clients worked during the recovery. A missed `ready.heal` does ask that.
- **Fix.** With that objective too, a driver logs when it runs late or its adapter's program is stopped. It also logs when the program is starting. A late write blames the store only if it is late without that time, and without the adapter's own failures. Otherwise the run is `invalid`, since nothing shows when the store had recovered.
- **Tests.** Four cases in the golden `availability/objectives.txt`.
- **Cost.** One driver's stop is taken off the delay, although another may have been asking.
