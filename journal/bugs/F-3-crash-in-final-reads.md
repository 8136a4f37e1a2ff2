# F-3 A node that crashed during the final reads could pass

Status: fixed. Also reported as P-4.

The last poll for exits came after the reading phase, when a lost nemesis is no longer replaced. The controller took no answer for no crash, and the
nemesis did the same for a node whose agent was silent.

That poll is now the last step of the reading phase. The controller asks through any failover, the nemesis asks each node until it has journalled all
its exits, and a node that stays silent for `tester.final_reads_timeout` makes the run invalid. The poll also waits out a supervised crash that is not
yet reported. The controller then commits `exits_collected`, which a pass needs.

Test: `a_crash_in_the_final_reads_is_found_although_nothing_could_be_asked_about_it_then` in the controller's simulation. The tests in
`tests/e2e/tests/losses/ending.rs` slowed the last phases by freezing a node's agent, which now holds up the final reads. To strike in a later phase,
they now freeze it once the final reads have ended, and drop the controller's packets to it from before then.

Cost: a node's machine that is lost for good after its last final read now makes the run invalid. Format: `facts.json` has the new field, and a folder
without it is judged as before.
