# W-92 Load that the drivers missed after a harm was charged to the time before it

Status: fixed.

A review of a fleet's trial found it. A segment ran at about 32,000 of 40,000 op/s, and was said to have left 68% of its load unsent. The drivers' counts run until the load is stopped, and were divided by the time until the harm.
A golden run shows that this gives such a figure. That it was the trial's cause is not confirmed.

In a harmed segment, no more counts as missed than the record lacks before the harm.

The test is `what_the_drivers_missed_after_a_harm_is_not_charged_to_the_load_before_it`, whose whole load was charged without the fix.
