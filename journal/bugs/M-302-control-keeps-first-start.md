# M-302 A simulated run's control kept `faults.first_start`

Status: fixed.

A store that could not survive a crash in its first start failed in the control too. It was `invalid`, where the real engine gives `store-failure`. `faultline doctor` said that it could not be simulated.

- **Cause.** Both made their plan with `with_scripts`, which keeps `first_start` for the sake of a shrunk schedule.
- **Fix.** They use `Plan::without_faults`.
- **Test.** `a_start_with_few_steps_is_crashed_all_the_same`.
