# K-205 A store that refuses one class of request may be only `invalid`

Status: fixed.

An independent test of the [obligations](../obligations.md) found it. A store that refused every range read, or every add of 1 to 2 KiB to a set, for longer than its limit got "that could be chance", and no store failure.

- **Cause.** A class is not blamed if other keys were served only after many tries, since the store may then answer at random. But those keys had been waiting on the same class, until a request of another class ended their waits.
- **Fix.** An `Unserved` event counts its failed requests by class, and the rules leave out those of the class that they judge. Dropping the rules for classes would blame a store that serves in bursts.
- **Tests.** Three cases of the golden `availability/obligations.txt`, one of which must stay `invalid`, and `a_wait_reports_the_classes_of_its_failed_calls_and_which_were_probes`.
- **Cost.** A request of the load that still hangs when its wait ends has no class yet, and counts as before. [A probe has](L-803-hung-class-looks-like-chance.md).
