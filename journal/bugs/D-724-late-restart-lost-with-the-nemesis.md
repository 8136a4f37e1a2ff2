# D-724 A hang that a late restart ended passed if the nemesis was lost after that restart

Status: fixed.

A tester of the core found it. A store survived a disk error, and hung after a later partition until it got the restart that the disk error had earned. That is `invalid`. With the nemesis killed 1 s after the restart, 2 runs of 2 passed.

The doubt was only in the nemesis's memory until the store served again, and the restart had cleared both the debt and the recovery timer. So the successor gave the store a new limit.

The nemesis now journals a provisional reason before such a restart. Any missed recovery that is journalled withdraws a provisional reason, so a store that stays down is still a `store-failure` alone.

Cost: if the nemesis is lost in that time, its successor blames the store only if that serves nothing at all.

Test: `a_hang_after_a_later_fault_does_not_pass_if_the_nemesis_is_lost_after_the_restart` in `nemesis/tests/recoveries`, which failed without the fix.
