# D-822 The nemesis went on before a check command's failure was recorded, so losing it later could give a pass

Status: fixed.

Cause: it retried the command without waiting for the record, and went on to the next fault if a flush took over 10 s.

Fix: it waits, with no limit, until each run that did not pass is durable. If the record has closed, the run is `invalid`.

A nemesis that is lost during that wait still loses the failure, as one that is lost just before the command ends does. Its successor runs the check again before any fault, so only a failure that does not repeat
is missed. Recording each start would close that gap, but a correct store's run would then be `invalid` whenever the nemesis is lost during a check.

Test: `neither_a_fault_nor_another_try_follows_a_failed_check_until_it_is_recorded`.
