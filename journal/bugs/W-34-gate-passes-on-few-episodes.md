# W-34 A hunt as a gate passed on a small part of its usual episodes

Status: fixed.

A review of the documents listed it. The default minimum was about one episode a minute, against a usual 20 or more, so a busy fleet could pass a commit on a few runs.

Only an earlier hunt can say what is usual for a plan and a fleet. So the default is now half of the episodes of the `--against` hunt. A hunt that its user gave less time or fewer jobs owes less in proportion,
or a short hunt of each commit could never pass against a night's. With no `--against` there is no usual count, and the minimum stays what one slow cluster completes. The same holds against a `--build` that an earlier version recorded, which has no time.

Test: `a_hunt_with_far_fewer_episodes_than_the_earlier_builds_does_not_pass`. It failed before the fix.

Cost: a hunt of a correct store is `invalid` if it gets under half of the machines that the earlier hunt had, unless it is given more time.
