# X-104 Damage to a finished record turned an excused history into a violation

Status: fixed.

- **Found by** an independent tester.
- **How it showed.** A run withdrew its violations, since the host had killed a node. After the nemesis's event stream was cut short, `check` listed them against the store.
- **Cause.** The violations outlive the record's events, and their excuse was only an event.
- **Fix.** At its last check, a run keeps its first excuse for lost data in `facts.json` (`verdict/src/withdrawals.rs`). That applies whenever the events are not whole.
- **Rejected.** Withdrawing every violation once an event stream has a gap. That would lose confirmed violations. `facts.harm` is no substitute either: some excuses are no harm, and a harm need not withdraw anything.
- **Test.** `a_finished_run_keeps_the_excuse_of_a_violation_although_its_events_are_lost`.
- **Left out.** The folder of an earlier build lacks the field. The excuses of crashes are still only events.
