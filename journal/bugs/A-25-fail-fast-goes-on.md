# A-25 `--fail-fast` went on with a run that could not pass

Status: fixed.

| What happened | Now |
| --- | --- |
| The live view did not say that an adapter's crash had cost the pass | The controller reads the drivers' events and crashes twice a second, and shows the verdict's own reason |
| The load ran to its end although the run was already invalid | It ends at once. After a store failure or a missed limit it still goes on for a minute, since a violation often follows |
| After a witness, the controller waited for the store's last recovery, for 65 to 125 s | It gives the nemesis 5 s to heal |

A hunt's runs go on when they are only invalid, since they may still find a violation.

The tests are the two with `fails_fast` in their names, in `e2e/tests/cheats/pacing.rs`.
