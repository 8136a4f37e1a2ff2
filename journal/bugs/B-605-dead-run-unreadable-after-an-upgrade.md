# B-605 A run that had died could not be archived after an upgrade

Status: fixed.

An independent test of the fleet found it. After an upgrade, `fleet fetch --archive` of a dead run failed for good, since its state in etcd was "malformed: missing field `false_starts`".

The controller's state had gained a field with no default.

Every field of that state has a default. A dead run never passes, so no default can earn it a pass.

Test: `the_state_of_an_earlier_build_is_read_without_the_fields_that_it_lacks`. The upgrade itself was not repeated.

Cost: none.
