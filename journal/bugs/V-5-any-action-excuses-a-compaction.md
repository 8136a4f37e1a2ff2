# V-5 Any operator action excused every unrequested compaction

Status: fixed.

A review of the design found it, and the manual admitted it (W-19). A store forgot its history unasked, and passed because the run had a `restart` some seconds later.
The record does not say how far an action compacts, so one action of any kind turned the rule off for the whole run.

An action counts as a request from its beginning on, for the revisions up to that of the first update that began 1 s after its episode (`verdict/src/analysis/compactions.rs`).
Restarts, upgrades, downgrades and transfers of leadership count as none. A field with which an action declares that it compacts was considered. It would be more exact, but every
plan with such an action would turn `invalid` until it was changed.

The test is `an_action_accounts_only_for_a_later_compaction_of_the_revisions_before_it`, among the golden tests. An action of the plan's own that compacts nothing still excuses the loss of the revisions before it.
