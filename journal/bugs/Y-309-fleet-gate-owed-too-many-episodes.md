# Y-309 A fleet's gate with fewer jobs owed too many episodes

Status: fixed.

An independent tester found it. On a fleet, a gate with `--jobs 3` against a hunt with `--jobs 12` needed 10 episodes, where the same gate on one machine needed 3.

All of the gate's jobs were compared with the real jobs of its base. Now only its real ones are, from `Hunt::most_own_jobs`.

Test: `only_the_real_share_of_a_hunts_jobs_sets_its_pace` in `hunt`.
